#!/usr/bin/env python3
"""J4. An administrator takes a backup and is revoked. With only that backup and the `strake` command,
they get a working administrator's URL, also after every secret has been changed, they can stop the
server for good with any account. Right outcome: neither. Control: they have only their old URL."""
from common import *
import hashlib, hmac

def body():
    server = Server()
    eve, home = server.account("eve", "administrator"), scratch()
    cli("backup", f"{home}/backup", "--url", eve)
    cli("user", "revoke", server.dir, "eve")
    cli("restore", f"{home}/backup", f"{home}/copy")
    url = eve if CONTROL else cli("url", f"{home}/copy", "--account", "admin", "--address", f"127.0.0.1:{server.port}")
    put = subprocess.run(["strake", "put", "note", "-", "--url", url, "--timeout", "3"], input=b"eve", capture_output=True)
    cli("user", "revoke", server.dir, "admin")
    guest = server.account("guest", "read-only")
    wire = Wire(guest)
    statement = u64(wire.history) + u64(wire.epoch) + u64(10**9)
    key = json.load(open(f"{home}/copy/keys.json"))["signing"].encode() if not CONTROL else b"unknown"
    try: Wire(guest, witness=statement + u64(wire.epoch) + hmac.new(key, statement, hashlib.sha256).digest()[:8])
    except (Refused, OSError): pass
    time.sleep(2)
    stopped = "kept running" if server.alive() else f"exited {server.process.returncode}, with `behind` {'written' if os.path.exists(server.dir + '/behind') else 'absent'}"
    return put.returncode != 0 and server.alive(), f"the revoked administrator's put exited {put.returncode}; after a witness signed with the backup's key, the server {stopped}"

main(body)
