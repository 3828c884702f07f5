#!/usr/bin/env python3
# go.py BIN TAG [VAR=..] 'case' ['case'...]: a server for each case, a line a second
import sys,os,subprocess,time,json,re,threading,shlex,signal
S=os.path.dirname(os.path.abspath(__file__)); B=sys.argv[1]; tag=sys.argv[2]
SC=os.environ.get('SC','24-31'); CC=os.environ.get('CC','0-23')
db=os.environ.get('DB',S+'/data/db')
def run(case,n):
    words=shlex.split(case); env=dict(os.environ)
    while '=' in words[0]: k,v=words.pop(0).split('='); env[k]=v
    if env.get('NEW'): subprocess.run(['rm','-rf',db])
    if not os.path.exists(db): os.makedirs(os.path.dirname(db),exist_ok=True); subprocess.run([B+'/strake','init',db],capture_output=True)
    senv=dict(env)
    if env.get('F','250')!='0': senv|={'LD_PRELOAD':B+'/strake_slow_force.so','STRAKE_FORCE_US':env.get('F','250')}
    log=f'{S}/{tag}{n}.log'
    sv=subprocess.Popen(['taskset','-c',SC,B+'/strake','serve',db,'--listen','127.0.0.1:0','--memory','8GiB'],stdout=open(log,'w'),stderr=subprocess.STDOUT,env=senv)
    try:
        while not (m:=re.search(r'ready.*?(127\.0\.0\.1:\d+)',open(log).read())):
            assert sv.poll() is None, open(log).read(); time.sleep(.05)
        env['STRAKE_URL']=subprocess.check_output([B+'/strake','url',db,'--address',m[1]],text=True).strip()
        print('==',case,flush=True)
        if words[0]=='load': subprocess.run(['taskset','-c',CC,B+'/strake-bench',*words],env=env); return
        if env.get('NEW'): subprocess.run(['taskset','-c',CC,B+'/strake-bench','load',words[0],'--objects','20000000'],env=env,capture_output=True)
        b=subprocess.Popen(['taskset','-c',CC,B+'/strake-bench','run',*words,'--json','--server-pid',str(sv.pid)],env=env,stdout=open(f'{S}/{tag}{n}.json','w'),stderr=subprocess.PIPE,text=True)
        st0=int(open('/proc/stat').readline().split()[8]); last=None; i=0; perf=None
        for line in b.stderr:
            line=line.rstrip()
            if not re.match(r'\s*(\d+ s|warm-up) ',line):
                if re.match('WRONG|failed|strake|edit  .*\d\d\d\.\d |hot_edit|far_',line): print(line[:150])
                continue
            i+=1
            if str(i)==env.get('FREEZE'): sv.send_signal(signal.SIGSTOP); threading.Timer(3,sv.send_signal,[signal.SIGCONT]).start()
            if str(i)==env.get('PERF'): perf=subprocess.Popen(['taskset','-c',CC,'perf','record','-q','-F','1500','-o',f'{S}/{tag}{n}.perf','-p',str(sv.pid),*env.get('PG','').split(),'sleep','2'])
            st=int(open('/proc/stat').readline().split()[8]); x=''; line+=f' steal {st-st0}'; st0=st
            if env.get('ST','1')=='1':
              try:
                s=json.loads(subprocess.run(['taskset','-c',CC,B+'/strake','status','--json'],env=env,capture_output=True).stdout); s['t']=time.time()
                if last:
                    c=lambda k:s['counters'][k]-last['counters'][k]
                    def l(k):
                        a,z=s['latencies'][k],last['latencies'][k]; return 1000*(a['total_seconds']-z['total_seconds'])/max(1,sum(a['buckets'])-sum(z['buckets']))
                    dt=s['t']-last['t']
                    x=f" | cb {c('callbacks')} dl {c('deadlocks')} ov {c('overrulings')} |"+''.join(f' {q} {l(k):.2f}' for q,k in [('wk','worker_wait'),('core','core_wait'),('fl','fetch_locks'),('cl','commit_locks'),('cc','commit_callbacks'),('room','commit_room'),('log','commit_log')])+' |'+''.join(f" {k} {(v['running_seconds']-last['threads'].get(k,v)['running_seconds'])/dt:.2f}" for k,v in s['threads'].items() if k in('net','index','log','clean','scan','read'))
                last=s
              except Exception as e: x=repr(e)
            print(re.sub(r' +|[()]|p99| ms|0 failed 0 wrong',' ',line).replace('  ',' ')+x,flush=True)
        b.wait()
        if perf: perf.wait()
        if last: json.dump(last,open(f'{S}/{tag}{n}.status','w'))
        r=json.load(open(f'{S}/{tag}{n}.json')); p=r['per_transaction']; e=r['edit']; v=r['view']
        print(f"RESULT done {e['done_per_s']+v['done_per_s']:.0f} edit {e['p50_ms']:.2f}/{e['p99_ms']:.1f} view {v['p50_ms']:.2f}/{v['p99_ms']:.1f} rerun {100*e['retried_share']:.2f}% wrong {r['wrong_answers']}",{k:round(x,2) for k,x in p.items() if x is not None})
    finally:
        sv.terminate(); sv.wait()
for n,c in enumerate(sys.argv[3:]): run(c,n)
