# brief.py OUT TRACE: under 2000 characters
import sys,re,collections as c
O=open(sys.argv[1]).read(); print(O.splitlines()[0][:90])
R=re.findall(r'(\d+) views +([\d.]+) ms +(\d+) edits +([\d.]+)',O)
print('e/s',*[r[2] for r in R]); print('p99',*[f'{float(r[3]):.0f}' for r in R])
for k in 'cb ov net'.split(): print(k,*[x[:5] if k!='net' else x[:3] for x in re.findall(rf' {k} ([\d.]+)',O)])
print([l for l in O.splitlines() if '| wk' in l][-1].split('|',2)[2])
m=re.search(r'RESULT (.*?)(\{.*)',O); p=eval(m[2]); print(m[1],*[p[k] for k in('round_trips','bytes_received','server_cpu_us','client_cpu_us')])
L=[l.split() for l in open(sys.argv[2])][:-1]; t0=next(int(l[1]) for l in L if l[0]=='C')
for lo,hi in((0,2),(len(R)-4,len(R))):
    d=hi-lo; M=[l for l in L if lo<=(int(l[1])-t0)/1e6<hi]; print('--',lo)
    def q(v,u=1000): v=sorted(v); return f'{len(v)/d:.0f}x{v[len(v)//2]/u:.3g}/{v[len(v)*99//100]/u:.4g}'
    def g(kind,key,val,n,by=sum,f=q):
        G=c.defaultdict(list)
        for l in M:
            if l[0]==kind: G[key(l)].append(int(l[val]))
        print(kind,*[f'{k}:{f(v)}' for k,v in sorted(G.items(),key=lambda x:-by(x[1]))[:n]])
    g('M',lambda l:l[2],3,6,f=lambda v:f'{len(v)//d}={sum(v)//d//1000}')
    C=[l for l in M if l[0]=='C']; print('age cert cb',*[q([int(l[i]) for l in C]) for i in(3,4,5)],'open',q([int(l[6]) for l in C],1))
    g('C',lambda l:l[7][2:],4,3); g('A',lambda l:l[8][:2]+l[8][-1]+l[3],4,4,len,lambda v:len(v)//d); g('A',lambda l:l[8][:2]+l[5][2:]+'.'+l[6][-2:],4,5,len,lambda v:len(v)//d); g('W',lambda l:l[5][-4:]+'.'+l[6]+l[3]+'r'*(l[2]!='0'),4,4)
