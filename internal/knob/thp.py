import sys,os,time,subprocess,ctypes,zlib,shutil
S=os.path.dirname(os.path.abspath(__file__)); shutil.copy(S+'/../bin/'+sys.argv[1],'/dev/shm/tc')
p=subprocess.Popen(['/dev/shm/tc','emulate','--topology',S+'/palomar.topology.json','--workload',f'{S}/long.jsonl','--rate-scale','0.2'],stdout=subprocess.DEVNULL,stderr=subprocess.DEVNULL)
time.sleep(19); os.nice(-15)
ids={int(l.split()[0]):l.split('/')[-2] for l in subprocess.getoutput('pgrep -af "[-]-emulated"').split('\n')}
G=[[[q for q,n in ids.items() if zlib.crc32(n.encode())&1==h and ('-' in n)==r] for h in(0,1)] for r in(0,1)]
def rd(): return [sum(time.clock_gettime((~q<<3)|2) for q in ps) for g in G for ps in g]
def me(t):
  time.sleep(.7); a=rd(); time.sleep(2); d=[(y-x)/2 for x,y in zip(a,rd())]; print(t,'total %.2f relay %.3f gw %.3f'%(sum(d),d[0]/d[1],d[2]/d[3]),flush=True)
libc=ctypes.CDLL(None,use_errno=True)
def vmas(q):
  for l in open(f'/proc/{q}/smaps'):
    f=l.split()
    if '-' in f[0]: a,b=[int(x,16) for x in f[0].split('-')]; h=l.strip()
    elif f[0]=='Rss:' and int(f[1]): yield a,b,h,int(f[1])
def col(h,sel):
  ok=0
  for q in G[0][h]+G[1][h]:
    fd=os.pidfd_open(q)
    for a,b,l,rss in list(vmas(q)):
      if sel(l):
        for x in range((a+(1<<21)-1)>>21<<21,min(b,a+rss*1024+(8<<20))-(1<<21)+1,1<<21): ok+=libc.syscall(440,fd,(ctypes.c_ulong*2)(x,1<<21),1,25,0)>0
    os.close(fd)
  print('collapsed',ok)
for q in G[0][0][0],G[1][0][0]:
  for v in vmas(q): print(' '.join(v[2].split()[:2]+v[2].split()[5:]),(v[1]-v[0])>>10,v[3])
me('base'); me('base')
isheap=lambda l:l[0]!='7' and l.index('-')>9
col(0,isheap); me('heap A')
col(0,lambda l:l[0]=='7' and 'rw' in l); me('+slab A')
col(1,isheap); col(1,lambda l:l[0]=='7' and 'rw' in l); me('both');me('both')
for h in 0,1: col(h,lambda l:'shm/tc' in l)
me('text');me('text'); os.system('grep -i -E "huge|pmd" /proc/meminfo')
p.send_signal(2); p.wait()
