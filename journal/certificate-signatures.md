# One signature for a batch of certificates

## The problem

Making and checking an Ed25519 signature costs 33 µs. The target for `grano bench micro share` is 264,000 a second with one core for each party, which leaves under 4 µs.

## Options

| | Commit | Shares a second, 1,024 in flight | CPU for each, three parties |
|---|---|---|---|
| A signature for each certificate | `ce05b07` | 30,300 to 31,500 | 49 to 53 µs |
| One signature over a hash tree of the batch's certificates | `8daef3f` | 302,000 to 352,000 | 6.3 to 7.4 µs |

Three alternating runs each, on a nearly idle 32-core virtual machine. On a shortened `brindlewood.toml`, one run each, they cost the same: 4.73 and 4.80 cores.

## The choice

The tree. A batch with one certificate is a tree of one leaf, so it never loses. Bob builds the tree himself from the batch, so Alice sends no paths, and Carol remembers the last 32 roots of each gifter.

## What it does not fix

On the main job a batch almost never holds two certificates for one host: 20,000 a second are spread over 90 directed links and then over 9 hosts, and each is flushed at once.
Signatures remain 14% of the CPU there, and about 25% at ten times the load. I had expected load to bring batching by itself, and it does not, because the number of (recipient, host) pairs grows with the cluster.

Considered and not built:

- **One tree for all of a node's links, over a 2 ms window.** At ten times the load that is 27 certificates for 14 hosts, so it would halve the checks and add 2 ms to every share. The p99 comes first.
- **A MAC under the link's key.** It would remove that 14%, which is the bound on any gain here. Certificates stay signed.

Two cases need no signature, and get none. When the host is on the gifter's or the recipient's node, the reference is an ordinary export or goes home. When the recipient is on the gifter's node, the link already proves who speaks.

## A faster check

The check, not the signing, is the cost. The best of ten rounds on one core (AMD EPYC, family 26), in µs:

| | Sign | Check |
|---|---|---|
| aws-lc-rs, in use | 6.1 | 27.1 |
| ed25519-dalek 3 | 12.8 | 29.6 |
| Its batch check, each of 2, 4, 8 and 32 | | 22, 16, 15, 14 |
| Its precomputed tables for a known key, the scalars split in eight | | 30.1 |

A turn of the main job holds less than one check, so batches would have to wait. A table for each frequent giver's key was first judged not worth code of our own. It was built once the checks were
the largest item left: 64 additions and no doublings, all on curve25519-dalek's public points. On an 8-core virtual machine under the main job, signing and checking together fell from 0.71 to 0.88 cores to 0.41 to 0.56.

A check then takes about 20 µs under load, not the 12 of a warm loop. Wider digits would save about 1% of the main job for 150 MiB more, and were not built. The library offers no cheaper form of point.
Tests compare every verdict with aws-lc's, on keys and commitments of mixed order too, since that is where Ed25519 libraries differ.

[A thread for the checks](several-workers.md) was built, and removed.
