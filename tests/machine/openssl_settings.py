"""The system's OpenSSL settings do not matter."""

import os
from pathlib import Path

from harness import Server, patient_cli


def connect_under(setting):
    server = Server()
    sections = "openssl_conf = all\n[all]\nssl_conf = ssl\n[ssl]\nsystem_default = system\n"
    Path("openssl.cnf").write_text(f"{sections}[system]\n{setting}\n")
    environment = {**os.environ, "OPENSSL_CONF": "openssl.cnf"}
    done = patient_cli("status", "--url", server.url, "--timeout", 3, env=environment)
    assert done.returncode == 0, done.stderr


def test_capped_at_tls_1_2():
    connect_under("MaxProtocol = TLSv1.2")


def test_without_ed25519():
    connect_under("SignatureAlgorithms = ECDSA+SHA256:RSA-PSS+SHA256")
