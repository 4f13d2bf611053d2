"""Sends a transaction's commands as one Lua script, whose reply has the form of EXEC's."""

import json
import random
from dataclasses import dataclass

from checker.resp import Argument, Command

ROLLBACK_ERROR_CODE = "ROLLBACK"
# The name under which reports count the ERR reply of a script that exceeded its time limit.
SCRIPT_TIMEOUT_ERROR = "script-timeout-ms"

# ARGV[1] is a JSON array of commands. If pcall could catch a refusal, the script would continue and
# be applied in part, which the checks detect.
SCRIPT_BODY = f"""
local replies = {{}}
for index, command in ipairs(cjson.decode(ARGV[1])) do
  replies[index] = redis.pcall(unpack(command))
end
if ARGV[2] == '1' then
  return redis.error_reply('{ROLLBACK_ERROR_CODE} requested by the recorder')
end
return replies
"""


@dataclass(frozen=True)
class ScriptForm:
    """The properties that determine how a node admits a script."""

    command_name: str = "EVAL"
    shebang: str = ""
    # Without declared keys, a redirect or a wait occurs in the middle of the script.
    declares_keys: bool = True


def generate_script_form(generator: random.Random, *, has_writes: bool) -> ScriptForm:
    variants = [("EVAL", ""), ("EVAL", "#!lua" if has_writes else "#!lua flags=no-writes")]
    if not has_writes:
        variants.append(("EVAL_RO", ""))
    command_name, shebang = generator.choice(variants)
    return ScriptForm(command_name, shebang, declares_keys=generator.random() < 0.5)


def build_script_command(
    form: ScriptForm, used_keys: list[Argument], commands: list[Command], rolls_back: bool
) -> Command:
    keys = used_keys if form.declares_keys else []
    commands_json = json.dumps([list(map(str, command)) for command in commands])
    source = form.shebang + SCRIPT_BODY
    return [form.command_name, source, len(keys), *keys, commands_json, int(rolls_back)]
