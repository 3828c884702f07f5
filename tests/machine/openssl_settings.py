"""The system's OpenSSL and GnuTLS settings do not matter."""

import sys
from pathlib import Path

from harness import Server, attempt, cli, patient_cli, succeed


def work_under(sections):
    """Each program that uses keys does so under these settings, and agrees with one that is not."""
    Path("openssl.cnf").write_text(f"openssl_conf = all\n[all]\n{sections}\n")
    launcher = ("env", "OPENSSL_CONF=openssl.cnf")
    succeed(cli("init", "new", launcher=launcher))
    server = Server(launcher=launcher)
    url = succeed(cli("url", server.folder, "--address", server.address, launcher=launcher))
    assert url == server.url
    succeed(patient_cli("put", "frame", "--url", url, input="steel", launcher=launcher))
    assert succeed(patient_cli("get", "frame", "--url", url)) == "steel"
    # Unlike the `strake` program, the library's host does load them.
    host = "import strake, sys; strake.connect(sys.argv[1], timeout=60).status_json()"
    succeed(attempt(*launcher, sys.executable, "-c", host, url))


def test_gnutls_without_ed25519_and_with_a_key_log():
    Path("gnutls.config").write_text(
        "[overrides]\ninsecure-sig = eddsa-ed25519\ndisabled-version = tls1.3\n"
    )
    settings = ("GNUTLS_SYSTEM_PRIORITY_FILE=gnutls.config", "SSLKEYLOGFILE=keys.log")
    server = Server(launcher=("env", *settings))
    succeed(patient_cli("put", "frame", "--url", server.url, input="steel"))
    assert not Path("keys.log").exists()


def test_gnutls_with_its_debugging_on():
    server = Server(launcher=("env", "GNUTLS_DEBUG_LEVEL=9"))
    succeed(patient_cli("put", "frame", "--url", server.url, input="steel"))
    assert "KEY" not in server.log()


def tls_defaults(setting):
    return f"ssl_conf = ssl\n[ssl]\nsystem_default = system\n[system]\n{setting}"


def test_capped_at_tls_1_2():
    work_under(tls_defaults("MaxProtocol = TLSv1.2"))


def test_without_ed25519():
    work_under(tls_defaults("SignatureAlgorithms = ECDSA+SHA256:RSA-PSS+SHA256"))


def test_fips_without_its_provider():
    work_under("alg_section = algorithms\n[algorithms]\ndefault_properties = fips=yes")


def test_provider_without_algorithms():
    work_under("providers = providers\n[providers]\nbase = base\n[base]\nactivate = 1")
