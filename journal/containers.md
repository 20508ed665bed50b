# A node in a container

**The problem.** A model that imitated a cluster found that `fleet add` failed where the configuration is read-only, since each node rewrites `grano.toml` and `fleet.toml`.
A node's address could come only from that file. The default budget of 2 GiB ignored the container's limit. And systemd called a node started before it could serve.

## Where changes are saved

| Option | Verdict |
|---|---|
| Copy the folder into the volume at the first start | It needs no code. But every later edit of the configuration is ignored, and the key is then in each snapshot of the volume. |
| Keep the lists in the ledger | A node needs its keepers' names before it has a ledger. |
| A `volume` key in the file | Each folder from `grano init` would need an edit, and the place of a mount is the platform's business. |
| **`GRANO_VOLUME`, with only the changed lists saved there** | Chosen. Every other setting still comes from the given file. |

The cost is that an edit of `keepers`, `keeps_for` or the given fleet file does nothing once the volume has its own. A volume that is lost takes those lists with it, as a rebuilt machine does.
The variables apply only to the node that a command is about. `fleet add` and `cluster up` read other nodes' folders, and must not give them this one's address.

A node refuses to start if the volume is missing, or if its data is still beside its configuration. It would otherwise come up empty under its old key.

## The witness

With everything in one volume, a snapshot holds both the data and [its witness](bugs/1.45-no-witness-by-default.md). On a machine a tally in `/dev/shm` shows that until a reboot, but each new container has a new `/dev/shm`.
Keepers show the rollback anyway. So only a node with none must name a `witness_file`, and it refuses to start without. A default in the container's own files would be lost at each start, and close its grants each time ([1.47](bugs/1.47-lost-witness-hides-rollback.md)).
Nothing stops an operator from naming a file in the same volume. That is assumption 13.1.

## Limits and readiness

- The budget is half of the memory limit, as the manual advised, and never above 2 GiB. Several nodes may share one cgroup, so a large limit is no reason to take more.
- The standard library reads the CPU quota, but rounds it up to one core and has nothing for memory. `runtime/cgroup.rs` reads both in 50 lines, which also ended [10.36](bugs/10.36-spinning-spends-quota.md).
- systemd hears `READY=1` when `/readyz` would succeed. The first node is never ready alone, so the unit has no timeout for its start. The node never says `STOPPING=1`: a `fleet restart` keeps the process, and systemd would kill it for not ending.

## What was tested

`tests/cli/volumes.rs` runs nodes in mount namespaces with a read-only root, through `fleet add`, `retire`, `restart`, a wiped volume and a rolled-back one.

The manifests pass Kubernetes 1.37's schemas. A throwaway script also ran both containers' own commands, variables and mounts as user 7100, each pod in its own network namespace with a read-only root and no `/tmp`.
It replaced each pod, with a new IP address each time, killed all three, and added and retired a fourth. A document kept its lines. Names came from a hosts file, and `kubectl` was a stub.

**Not tested:** a real cluster, its DNS and that one's caches, probes, `fsGroup`, evictions and snapshots; the image's build; a real systemd, for which a socket stood in; and real cgroup limits, for which files stood in.
The manifests give no address outside the cluster.
