import sys,subprocess,bisect,re,collections,json,os
tag=sys.argv[1]
if os.path.exists(tag+'.json'):
  r=json.loads(open(tag+'.json').readlines()[-1]); print('p99/s',' '.join('%.0f'%x for x in r['timeline']['edit_p99_ms'])[:330])
sy=[l.split(' ',2) for l in subprocess.check_output('nm -nC build/bin/strake',shell=True,text=True).splitlines() if l[0]!=' ']
ad=[int(s[0],16) for s in sy]
def nm(a):
  a=int(a,16)
  if a>ad[-1]: return ''
  n=sy[bisect.bisect(ad,a)-1][2].replace('(anonymous namespace)::','')
  while (m:=re.sub(r'<[^<>]*>','',n))!=n: n=m
  return '::'.join(n.split('(')[0].split('::')[-2:])[-34:]
st=[];P=[];O=[];cur=None
for l in open(tag+'.dog'):
  w=l.split()
  if w[0]=='S': cur={'t':float(w[1]),'k':{},'u':{},'ms':0}; st.append(cur)
  elif w[0]=='E' and cur and abs(cur['t']-float(w[1]))<.01: cur['ms']=int(w[2])
  elif w[0]=='K': cur['k'][w[1]]=(w[2].strip('()').replace('strake-',''),w[3],re.findall(r'\] (\w+)',l))
  elif w[0]=='U': cur['u'][w[1]]=[n for n in map(nm,w[3:]) if n]
  elif w[0]=='P': P.append((float(w[1]),int(w[2]),int(w[3])))
  elif w[0]=='O': O.append(int(w[2]))
st=[s for s in st if s['ms']]
print('stalls',' '.join('%.1f:%d%s'%(s['t'],s['ms'],'P'*any(t<s['t']+.07<t+d/1e3 for t,d,_ in P)) for s in st)[:260])
print('purges',len(P),'ms',sum(p[1] for p in P),'MB',sum(p[2] for p in P),sorted(P,key=lambda p:-p[1])[:3],'overslept',O[:8])
c=collections.Counter()
for s in st:
  c.update({'%s %s [%s] %s'%(n,z,'<'.join(k[:5]) if z!='S' else '','<'.join(s['u'].get(t,[])[:5])) for t,(n,z,k) in s['k'].items() if z!='S' or n[:4] in('work','inde','log')})
for k,n in c.most_common(40): print(n,k[:190])
