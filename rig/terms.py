"""Sorts samples into the roofline's terms, each by the innermost frame that names one."""
import sys, re, collections
T = [('syncs', 'fdatasync'), ('packets', 'sendmsg|recvmmsg'), ('wake-ups', 'schedule$|epoll|timerfd|futex|eventfd'), ('signatures', '25519|key_table|signers|sha512'), ('cipher', 'gcm|GFMUL|noise::'),
     ('allocator and clock', '_rjem|rallocx|clock_gettime'), ('coding', 'memmove|grano_wire|grano::data|grano::glue|rmp::'), ('generator', 'grano_bench'), ('ledger', 'grano_ledger|grano::durable|fjall|lsm_tree|openraft'),
     ('vat', '^<?grano_vat'), ('protocol', 'grano_proto'), ('transport', 'grano_transport|grano_runtime')]
T = [(n, re.compile(r)) for n, r in T]; c = collections.Counter()
for s in sys.stdin.read().split('\n\n'):
    if not s.strip(): continue
    comm, *fr = s.strip().split('\n'); fr = [f.split(None, 1)[-1].rsplit(' (', 1)[0] for f in fr]
    c['syncs' if 'fdatasync' in s else 'ledger' if comm.startswith('ledger') else next((n for f in fr for n, r in T if r.search(f) and not (n == 'wake-ups' and 'grano' in f)), 'other')] += 1
print({k: round(100 * v / c.total(), 1) for k, v in c.most_common()})
