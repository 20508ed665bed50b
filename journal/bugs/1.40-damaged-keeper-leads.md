# 1.40 A keeper with damaged records kept its home from catching up

**Found by** a model testing the operator's tools.

**How it showed.** A home lost its disk, and the keeper that took over had one damaged block. The home was `catching up` for ever, and that object's tickets failed, though the other keeper's copy was sound.

**Cause.** A node that only keeps for others cannot repair itself, since it has the only copy of its own group. It went on leading, and tried its copy for the home again and again. A keeper handed over only to the home.

**Fix.** Once a read has met such damage, the keeper logs it and acts as if it were drained, except that it serves if nobody else can. So it hands over to the other keeper, and is not handed the group.
Two damaged keepers do not pass it back and forth, since neither is willing.

**Test.** `a_keeper_that_cannot_repair_its_damage_leaves_the_group_to_the_other`, in `grano-ledger/tests/disk/repair.rs`.

**Cost.** A drain fails if that keeper is the only other member that runs. Its `/readyz` still passes, since it still counts towards a majority: only its log says that it is damaged.
