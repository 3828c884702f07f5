"""The tests that a build folder declares, and how CTest would judge each.

CTest cannot run them here, since it keeps to one folder and to one number of CPUs.
"""

import json
import re
import subprocess

PASSED, FAILED, SKIPPED = "passed", "FAILED", "skipped"
UNDERSTOOD = {
    *("COST", "DISABLED", "ENVIRONMENT", "LABELS", "PROCESSORS", "TIMEOUT", "WORKING_DIRECTORY"),
    *("PASS_REGULAR_EXPRESSION", "SKIP_REGULAR_EXPRESSION", "SKIP_RETURN_CODE"),
}


class Test:
    def __init__(self, entry):
        self.name = entry["name"]
        self.properties = {each["name"]: each["value"] for each in entry.get("properties", [])}
        self.labels = self.properties.get("LABELS", [])
        self.command = entry.get("command") or ["false"]  # Its program was not built.
        self.environment = dict(
            pair.split("=", 1) for pair in self.properties.get("ENVIRONMENT", [])
        )
        if unknown := self.properties.keys() - UNDERSTOOD:
            raise ValueError(f"{self.name} has {sorted(unknown)}, which {__file__} must learn")

    def verdict(self, ending):
        def matches(kind):
            return any(re.search(each, ending.output) for each in self.properties.get(kind, []))

        if ending.code is None or ending.code < 0:
            return FAILED
        if ending.code == self.properties.get("SKIP_RETURN_CODE"):
            return SKIPPED
        if ending.code == 0 and matches("SKIP_REGULAR_EXPRESSION"):
            return SKIPPED
        if "PASS_REGULAR_EXPRESSION" in self.properties:
            return PASSED if matches("PASS_REGULAR_EXPRESSION") else FAILED
        return PASSED if ending.code == 0 else FAILED


def tests_in(folder):
    command = ["ctest", "--test-dir", folder, "--show-only=json-v1"]
    listing = subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout
    tests = map(Test, json.loads(listing[listing.index(b"{") :])["tests"])
    return [test for test in tests if not test.properties.get("DISABLED")]
