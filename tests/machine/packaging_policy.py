"""The service and the packages do as docs/install.md and Debian's policy say."""

import re

from harness import BIN, SOURCE


def test_no_restart_after_a_lasting_failure():
    unit = (SOURCE / "packaging/strake.service").read_text()
    final = re.search(r"^RestartPreventExitStatus=(.*)", unit, re.MULTILINE)[1].split()
    looping = sorted({"17", "18", "20"} - set(final))
    assert not looping, f"the unit restarts after exits {looping}"


def test_scripts_obey_the_policy_for_services():
    for script in (SOURCE / "packaging/debian").iterdir():
        direct = re.search(r"systemctl (try-restart|disable --now)", script.read_text())
        assert not direct, f"{script.name} runs `{direct[0]}`, which ignores policy-rc.d"


def test_library_has_a_package_of_its_own():
    settings = (BIN.parent / "CPackConfig.cmake").read_text()
    packages = re.findall(r'CPACK_DEBIAN_\w+_PACKAGE_NAME "(.*)"', settings)
    assert any(re.match(r"libstrake\d", name) for name in packages), f"there are only {packages}"
