"""A node's folder on an ext4 disk of its own, whose power can be cut. It needs root and a mount namespace."""
import fcntl, glob, os, shutil, struct, subprocess, sys

from rig import Node

EXT4_SHUTDOWN, NO_LOG_FLUSH, LOOP_MAJOR = 0x8004587D, 2, 7


def sh(line: str) -> None:
    subprocess.run(line, shell=True, check=True)


class Disk:
    def __init__(self, node: Node, mib: int, image: str | None = None) -> None:
        self.node, self.image = node, image or node.folder + ".img"
        sh(f"truncate -s {mib}M {self.image} && mkfs.ext4 -q -b 4096 -m 0 -d {node.folder} {self.image}")
        self.mount()

    def mount(self) -> None:
        sh(f"mount -o loop {self.image} {self.node.folder}")

    def unmount(self) -> None:
        sh(f"umount {self.node.folder}")

    def stop_writing(self) -> None:
        folder = os.open(self.node.folder, os.O_RDONLY)
        assert os.path.ismount(self.node.folder) and os.major(os.fstat(folder).st_dev) == LOOP_MAJOR
        fcntl.ioctl(folder, EXT4_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(folder)

    def cut_power(self) -> None:
        """Drops all that was not synced, and the node's notes in /dev/shm. It leaves the disk unmounted."""
        self.node.kill()
        self.stop_writing()
        self.unmount()
        for link in glob.glob("/dev/shm/*/*/folder"):
            if os.readlink(link).startswith(self.node.folder + "/"):
                shutil.rmtree(os.path.dirname(link), ignore_errors=True)


def own_mounts() -> None:
    """Starts the script again, with mounts and a /dev/shm of its own."""
    if "OWN_MOUNTS" not in os.environ:
        os.environ["OWN_MOUNTS"] = "1"
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv])
    sh("mount -t tmpfs -o size=16m tmpfs /dev/shm")
