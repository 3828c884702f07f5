"""One AES-GCM key may carry 362 GiB (RFC 8446, 5.5), and a full backup is more.

That is too much for a test, so this shows the cause: OpenSSL updates a key only when it is asked
to, and the program does not import the call that asks.
"""

from harness import BIN, require


def test_program_can_update_a_key():
    program = (BIN / "strake").read_bytes()
    require(b"SSL_CTX_new\0" in program, "a program that names its calls to OpenSSL")
    assert b"SSL_key_update\0" in program, "nothing calls SSL_key_update"
