"""`make seeded-bugs` takes too long for CI, so this checks that its edits still apply."""

from scripts.check_seeded_bugs import REPOSITORY, SEEDED_BUGS


def test_each_seeded_bug_matches_the_sources():
    outdated_names = [
        bug.name
        for bug in SEEDED_BUGS
        if bug.correct_code not in (REPOSITORY / bug.path).read_text()
    ]
    assert outdated_names == []
