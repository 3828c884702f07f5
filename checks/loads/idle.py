import common, subprocess
def test(folder):
    p, s = common.build("idle.cpp", folder), common.Server(folder, "--memory", "64MiB")
    return subprocess.run([p, s.url, "", str(s.process.pid)]).returncode, "done"
common.main(test)
