import sys,os,time,subprocess,mmap,struct
S=os.path.dirname(os.path.abspath(__file__))
open('/tmp/knobs','wb').write(bytes(1<<18)); f=open('/tmp/knobs','r+b'); m=mmap.mmap(f.fileno(),1<<18)
KN=os.environ.get('KN','').split(); os.environ['TAG']=str(KN)
for x in KN:
  if x.isdigit(): m[int(x)]=1
  elif '=' in x: m[int(x.split('=')[0])]=int(x.split('=')[1])
m[64:128]=m[:64]
p=subprocess.Popen([S+'/run']+sys.argv[2:]); os.nice(-15); dt=float(sys.argv[1])
names='ritK r16 r40 gitK g16 g40 dupK detour ovlK ovf susp down rsntK newK uncvK keyK msgK gc idle steal mgr'.split()
A=[]; H=[]; NI={}
def dyn():
  if not set('de')&set(KN) or len(H)<3: return
  L={q:(v[31]-H[-3][1][q][31])/(H[-1][0]-H[-3][0])/100 for q,v in H[-1][1].items() if q in H[-3][1]}
  for q in mg[1:]: L[q]=None
  for q,l in L.items():
    n=16 if l is None else max(0,min(12,round((.45-l)*30))) if 'd' in KN else (0 if l>.33 else 8)
    if abs(NI.get(q,99)-n)>1:
      NI[q]=n
      try:
        for t in os.listdir(f'/proc/{q}/task'): os.setpriority(0,int(t),n-8)
      except OSError: pass
def read():
  v=struct.unpack('8000Q',m[256:64256]); c=open('/proc/stat').readline().split(); g=0
  def cpu(q):
    try: return time.clock_gettime((~q<<3)|2)
    except OSError: return 0
  H.append((time.time(),{v[i+31]:v[i:i+31]+(cpu(v[i+31])*100,) for i in range(0,8000,32) if v[i+31]}))
  for q in mg:
    try: last[q]=time.clock_gettime((~q<<3)|2)
    except OSError: pass
  return [sum(v[i::32]) for i in [*range(17),22]]+[int(c[4])/100,int(c[8])/100,sum(last.values()),time.time()]
time.sleep(1); last={}; mg=[int(x) for x in subprocess.getoutput('pgrep -f " [m]anager | [e]mulate "').split()]
if 0:
  for q in mg:
    for t in os.listdir(f'/proc/{q}/task'): os.setpriority(0,int(t),8 if q==mg[0] else 16)
if 'I' in KN:
  time.sleep(1); mg=[int(x) for x in subprocess.getoutput('pgrep -f " [m]anager | [e]mulate "').split()]
  for q in subprocess.getoutput('pgrep -f " [m]anager "').split():
    for t in os.listdir(f'/proc/{q}/task'): os.sched_setscheduler(int(t),5,os.sched_param(0))
import json,math,ctypes,collections
if set('wh')&set(KN):
  time.sleep(1); cap=collections.Counter()
  for l in json.load(open(S+'/palomar.topology.json'))['links']: cap[l['a']]+=l['capacity_mbps']; cap[l['b']]+=l['capacity_mbps']
  for l in subprocess.getoutput('pgrep -af "[-]-emulated"').split('\n'):
    q=l.split()[0]; n=l.split('/')[-2]; nice=min(19,round(math.log(max(cap.values())/cap[n],1.25)*(1 if 'w' in KN else .6)))
    for t in os.listdir(f'/proc/{q}/task'): ctypes.CDLL(None).syscall(314,int(t),struct.pack('IIQiIQQQ',48,3,0,nice,0,int(6e6/1.25**nice) if 's' in KN else 0,0,0),0)
  for q in mg[1:]:
    for t in os.listdir(f'/proc/{q}/task'): os.setpriority(0,int(t),15)
if not dt: p.wait(); os.remove('/tmp/knobs'); sys.exit()
time.sleep(2); ids={int(l.split()[0]):l.split('/')[-2] for l in subprocess.getoutput('pgrep -af "[-]-emulated"').split('\n')}
'q' in KN or print(' '.join(names)); a=read()
while p.poll() is None:
  time.sleep(dt); z=read(); dyn(); A.append([(y-x)/(z[-1]-a[-1]) for x,y in zip(a,z)]); 'q' not in KN and z[13]>a[13] and print(' '.join(str(round((y-x)/(z[-1]-a[-1])/(1000 if n[-1]=='K' else 1))) for n,x,y in zip(names,a,z)),flush=True); a=z
os.remove('/tmp/knobs')

B=[r for r in A[int(6.5/dt):] if r[13]>0]; print('   ',' '.join(n+'='+str(round(sum(r[i] for r in B)/len(B)/(1000 if n[-1]=='K' else 1))) for i,n in enumerate(names) if n in 'ritK r16 r40 g16 g40 ovlK ovf rsntK dupK keyK msgK idle mgr'.split()))
if 'c' in KN:
  for n in os.environ.get('COL','idle steal mgr r40 g40 susp ovlK').split(): i=names.index(n); print(' ',n,' '.join(str(round(r[i]/(1000 if n[-1]=='K' else 1))) for r in A if r[13]>0))
if 'o' not in KN: sys.exit()
seen=[]
for k,(t,h) in enumerate(H):
  for q,v in h.items():
    if v[9] and q not in seen and len(seen)<2:
      seen.append(q); print('first overflow',ids.get(q),k)
      for j in [j for j in range(k-7,min(k+8,len(H))) if q in H[j-1][1]]:
        d=[round((y-x)/(H[j][0]-H[j-1][0])) for x,y in zip(H[j-1][1][q],H[j][1][q])]; print('  it',d[0]+d[3],'undrained',d[18],'par',d[19],'new',d[13],'dup',d[6],'slab',d[17],'ovf',d[9],'read%',d[20]//10000,'busy%',d[21]//10000,'cpu%',d[31])
