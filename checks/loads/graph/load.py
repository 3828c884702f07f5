#!/usr/bin/env python3
"""Runs graph.cpp under faults and checks the record. Run it in a network namespace of its own: it drops packets with nft."""
import argparse, common
from common import *
p = argparse.ArgumentParser()
for n, d in dict(seconds=40, seed=1, clients=10, objects=20000, writes=30, big=10, pause=3000, memory="1GiB", gap=1.0, roles="m,mm,mmmw,mvl,vvw,mmvvlw,mc,v,mmcw", caches="0,30000,300000,3000000,268435456,268435456",
                 faults="kill,term,pause,longpause,ckill,cpause,clongpause,reset,halfreset,drop,longdrop,delay").items(): p.add_argument("--" + n, type=type(d), default=d)
p.add_argument("--control", action="store_true"); a = p.parse_args()
def rss(pid):
    try: return int(open(f"/proc/{pid}/statm").read().split()[1]) // 256
    except OSError: return 0
def test(folder):
    rng, program, counts, timers, wrong = random.Random(a.seed), os.environ.get("GRAPH") or compile_cpp("graph.cpp", folder), collections.Counter(), [], []
    server = Server(folder, "--memory", a.memory); url = server.url(); out = open(folder + "/out", "a")
    subprocess.run([program, "setup", url, folder, str(a.objects), str(a.writes), str(a.big)], check=True)
    proxies = [] if a.control else [Proxy(server.port) for _ in range(3)]
    urls = [server.url(x.port) for x in proxies] + [url] * a.clients
    start = lambda i: spawn([program, "run", urls[i], folder, str(rng.getrandbits(40)), rng.choice(a.roles.split(",")), rng.choice(a.caches.split(",")),
                             "30000" if a.control else rng.choice(["500", "3000", "30000"]), str(a.pause)], stdout=out, stderr=out)
    def later(s, f): timers.append(threading.Timer(s, f)); timers[-1].start()
    def look():
        for i, c in enumerate(clients):
            if c.poll() is not None: wrong.append(f"client {c.args[4:]} ended with {c.returncode}"); clients[i] = start(i)
        if server.process.poll() is not None: wrong.append(f"server ended with {server.process.returncode}: " + open(server.log).read()[-600:]); server.start()
    def nft(s): subprocess.run(["nft", s], check=True)
    clients, until, sizes = [start(i) for i in range(a.clients)], time.monotonic() + a.seconds, []
    while time.monotonic() < until:
        time.sleep(rng.uniform(0, 2 * a.gap)); look(); sizes.append((rss(server.process.pid), max(rss(c.pid) for c in clients)))
        if a.control: continue
        names = a.faults.split(","); f = rng.choices(names, [dict(kill=.4, term=.2, longpause=.05, clongpause=.3, longdrop=.3).get(n, 1) for n in names])[0]
        i, x = rng.randrange(a.clients), rng.choice(proxies); counts[f] += 1; print(f"FAULT {time.monotonic():.3f} {f} {clients[i].pid}", file=out, flush=True)
        if f in ("kill", "term"):
            if server.stop(signal.SIGKILL if f == "kill" else signal.SIGTERM) and f == "term": wrong.append("SIGTERM: " + str(server.process.returncode) + open(server.log).read()[-600:])
            server.start()
        elif f in ("pause", "longpause"): server.process.send_signal(signal.SIGSTOP); time.sleep(rng.uniform(.05, 1) if f == "pause" else rng.uniform(6.5, 9)); server.process.send_signal(signal.SIGCONT)
        elif f == "ckill": clients[i].kill(); clients[i].wait(); clients[i] = start(i)
        elif f in ("cpause", "clongpause"): clients[i].send_signal(signal.SIGSTOP); later(rng.uniform(.1, 1.5) if f == "cpause" else rng.uniform(6.5, 10), lambda c=clients[i]: c.send_signal(signal.SIGCONT))
        elif f in ("reset", "halfreset"): x.reset((0, 1) if f == "reset" else (rng.randrange(2),))
        elif f in ("drop", "longdrop"):
            ports = [int(l.split()[1].split(":")[1], 16) for l in open("/proc/net/tcp") if l.split()[2].endswith(f":{server.port:04X}") and l.split()[3] == "01"]
            if not ports: continue
            t, some = f"t{sum(counts.values())}", ",".join(map(str, rng.sample(ports, min(len(ports), 2))))
            nft(f"add table ip {t}; add chain ip {t} c {{ type filter hook input priority 0; }}; " + "; ".join(f"add rule ip {t} c tcp {w} {{ {some} }} drop" for w in rng.choice([["sport"], ["dport"], ["sport", "dport"]])))
            later(rng.uniform(.1, 1.5) if f == "drop" else rng.uniform(6.5, 11), lambda t=t: nft(f"delete table ip {t}"))
        elif f == "delay": x.delay = rng.choice([0, 0, .002, .01, .05, .3]); x.rate = rng.choice([None, None, 200000])
    for x in proxies: x.delay, x.rate = 0, None
    for t in timers: t.join()
    look(); subprocess.run([program, "stop", url, folder], check=True, timeout=90); end = time.monotonic() + 50
    for c in clients:
        try:
            if c.wait(max(.1, end - time.monotonic())): wrong.append(f"client {c.args[4:]} exited with {c.returncode}")
        except subprocess.TimeoutExpired:
            wrong.append(f"client {c.args[4:]} hangs"); subprocess.run(["gdb", "-p", str(c.pid), "-batch", "-ex", "thread apply all bt 14"]); subprocess.run(["strake", "status", "--url", url])
    print(subprocess.run(["strake", "status", "--url", url], capture_output=True, text=True).stdout[:260])
    if server.process.poll() is not None: wrong.append("the server ended: " + open(server.log).read()[-600:])
    server.stop(); server.start(); errors = collections.Counter()
    for l in open(folder + "/out"):
        if l.startswith("ERR"): errors[l.split(" ", 2)[2].strip()] += int(l.split()[1])
        elif not l.startswith("FAULT"): wrong.append(l.strip())
    if subprocess.run([program, "check", url, folder]).returncode: wrong.append("the record")
    for e, n in errors.most_common(): print("  ", n, e)
    print("MiB (server, largest client):", sizes[::max(1, len(sizes) // 8)], "\nfaults:", sum(counts.values()), dict(counts), *wrong[:10], sep="\n")
    if wrong: server.stop(); shutil.copytree(folder, folder + ".kept"); print("kept", folder + ".kept")
    return not wrong, f"{len(wrong)} anomalies"
main(test)
