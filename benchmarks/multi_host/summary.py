"""Merges the machines' results of one on-sale."""

import json
import subprocess
import tempfile
from collections import defaultdict
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

from benchmarks.clusters import BenchmarkError
from benchmarks.multi_host.layout import Layout
from benchmarks.multi_host.probes import summarize_latencies, summarize_probes

PRINTED_TOTALS = (
    "redirects",
    "retries",
    "replica_reads_refused",
    "reconnects",
    "primary_changes",
    "failed_operations",
    "unknown_operations",
    "unsent_operations",
    "migrations",
    "imported_bytes",
)


def merge_reports(tool_directory: Path, reports: Iterable[object]) -> Any:
    with tempfile.TemporaryDirectory() as directory:
        for index, report in enumerate(reports):
            Path(directory, f"{index}.json").write_text(json.dumps(report))
        program = str(tool_directory / "slotkv-bench")
        command = [program, "merge", "--json", *map(str, Path(directory).iterdir())]
        # The exit status is 1 after a violation, which the report shows too.
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)


def sum_fields(results: Iterable[Mapping[str, Any]], section: str) -> defaultdict[str, float]:
    totals: defaultdict[str, float] = defaultdict(int)
    for result in results:
        for name, value in result[section].items():
            totals[name] += value
    return totals


def summarize_machines(results: list[Mapping[str, Any]]) -> dict[str, float]:
    """Returns sums over the machines. Programs below 1% of the CPU time are left out."""
    rates, cores = sum_fields(results, "rates"), sum_fields(results, "program_cores")
    min_cores = sum(cores.values()) / 100
    return {
        **{f"{name}_cores": round(value, 2) for name, value in cores.items() if value > min_cores},
        "steal_cores": round(rates["steal_ms"] / 1000, 2),
        "packets_per_second": round(rates["sent_packets"] + rates["received_packets"]),
        "retransmissions_per_second": round(rates["retransmissions"]),
        "disk_flushes_per_second": round(rates["disk_flushes"]),
        "disk_mib_per_second": round(rates["disk_written_kib"] / 1024),
    }


def compute_efficiency(rate: float, servers: list[Mapping[str, Any]]) -> dict[str, int]:
    """Kernel threads work for the store's disk and network, but also for any network tunnel."""
    rates = sum_fields(servers, "rates")
    store_milliseconds = max(rates["store_cpu_ms"], 1)
    return {
        "with_kernel_threads": round(rate * 1000 / (store_milliseconds + rates["kernel_cpu_ms"])),
        "processes_only": round(rate * 1000 / store_milliseconds),
    }


def summarize_results(
    layout: Layout, report: Mapping[str, Any], results: Mapping[str, Any]
) -> dict[str, Any]:
    servers = [results[host] for host in layout.servers if host in results]
    clients = [results[host] for host in layout.clients if host in results]
    rate, totals = report["operations_per_second"], report["totals"]
    return {
        "passed": report["passed"],
        "missing_hosts": [host for host in layout.hosts if host not in results],
        "operations_per_second": round(rate),
        "operations_per_server_cpu_second": compute_efficiency(rate, servers)
        if len(servers) == len(layout.servers)
        else None,
        "checkout_latency_ms": report["checkout_latency_ms"],
        "requests_per_write": round(totals["requests"] / max(totals["batches"], 1), 2),
        "client_totals": {name: totals[name] for name in PRINTED_TOTALS if totals[name]},
        "node_totals": sum_fields(servers, "node_totals"),
        "servers": summarize_machines(servers),
        "clients": summarize_machines(clients),
    }


def write_summary(
    layout: Layout, tool_directory: Path, name: str, results: Mapping[str, Any]
) -> None:
    """Writes the merged report and each machine's sample, and appends to summary.jsonl."""
    clients = [results[host] for host in layout.clients if host in results]
    for client in clients:
        client["checkout_latency_ms"] = client["report"]["checkout_latency_ms"]
    report = merge_reports(tool_directory, (client.pop("report") for client in clients))
    probes = [result.pop("probes") for result in results.values()]
    latencies, windows = summarize_probes(probes, report["timeline"])
    for result, histograms in zip(results.values(), probes, strict=True):
        result |= summarize_latencies(histograms)
    directory = layout.output_directory
    directory.mkdir(parents=True, exist_ok=True)
    (directory / f"{name}.report.json").write_text(json.dumps(report))
    (directory / f"{name}.machines.json").write_text(json.dumps(results))
    (directory / f"{name}.windows.json").write_text(json.dumps(windows))
    line = json.dumps({"name": name} | summarize_results(layout, report, results) | latencies)
    with (directory / "summary.jsonl").open("a") as file:
        print(line, file=file)
    print(line)
    if not report["passed"]:
        examples = report["violation_examples"] + report["error_examples"]
        raise BenchmarkError(f"a violation or an incomplete audit: {examples[:3]}")
