//! The limits that a container or a service manager has put on this process.

use std::path::{Path, PathBuf};

/// The tightest of those on the process's control group and on its visible ancestors, in either version of cgroups.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Limits {
    /// In bytes. A group of version 1 that has none gives a huge number.
    pub memory: Option<u64>,
    /// How many cores it may keep busy.
    pub cores: Option<f64>,
}

impl Limits {
    /// Reads them as they are now. What cannot be read is no limit.
    pub fn read() -> Self {
        Self::from_files(|path| std::fs::read_to_string(path).ok())
    }

    fn from_files(read: impl Fn(&Path) -> Option<String>) -> Self {
        let [groups, mounts] =
            ["/proc/self/cgroup", "/proc/self/mountinfo"].map(|path| read(path.as_ref()).unwrap_or_default());
        let numbers = |folder: &Path, files: &[&str]| -> Option<Vec<u64>> {
            let text =
                files.iter().map(|file| read(&folder.join(file))).collect::<Option<Vec<_>>>()?.join(" ");
            text.split_whitespace().map(|word| word.parse().ok()).collect()
        };
        let of = |controller, kinds: &[&[&str]]| {
            let folders = folders(&groups, &mounts, controller);
            Vec::from_iter(folders.iter().flat_map(|it| kinds.iter().filter_map(|files| numbers(it, files))))
        };
        let memory = of("memory", &[&["memory.max"], &["memory.high"], &["memory.limit_in_bytes"]]);
        let quotas = of("cpu", &[&["cpu.max"], &["cpu.cfs_quota_us", "cpu.cfs_period_us"]]);
        let cores = quotas.iter().filter_map(|it| Some(*it.first()? as f64 / *it.get(1)? as f64));
        Self { memory: memory.concat().into_iter().min(), cores: cores.min_by(f64::total_cmp) }
    }
}

/// The folder of the process's group for a controller, and those above it.
fn folders(groups: &str, mounts: &str, controller: &str) -> Vec<PathBuf> {
    let names_it = |list: &str| list.split(',').any(|it| it == controller);
    let group_with = |is_wanted: &dyn Fn(&str) -> bool| {
        let mut all = groups.lines().filter_map(|line| line.split_once(':')?.1.split_once(':'));
        all.find(|(controllers, _)| is_wanted(controllers)).map(|(_, group)| Path::new(group))
    };
    let under_mount = |line: &str| {
        let (mount, system) = line.split_once(" - ")?;
        let group = match Vec::from_iter(system.split(' '))[..] {
            ["cgroup2", ..] => group_with(&str::is_empty)?,
            ["cgroup", _, options] if names_it(options) => group_with(&names_it)?,
            _ => return None,
        };
        let [_, _, _, root, point, ..] = Vec::from_iter(mount.split(' '))[..] else { return None };
        let [root, point] = [root, point].map(unescape);
        Some(Vec::from_iter(group.strip_prefix(root).ok()?.ancestors().map(|it| point.join(it))))
    };
    mounts.lines().filter_map(under_mount).flatten().collect()
}

/// The kernel writes these four in octal. The backslash comes last, so that nothing is undone twice.
fn unescape(path: &str) -> PathBuf {
    let escapes = [("\\040", " "), ("\\011", "\t"), ("\\012", "\n"), ("\\134", "\\")];
    escapes.iter().fold(path.to_owned(), |path, (escape, meant)| path.replace(escape, meant)).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limits(groups: &str, mounts: &str, files: &[(&str, &str)]) -> Limits {
        let own = [("/proc/self/cgroup", groups), ("/proc/self/mountinfo", mounts)];
        let find =
            |path: &Path| own.iter().chain(files).find(|it| Path::new(it.0) == path).map(|it| it.1.into());
        Limits::from_files(find)
    }

    #[test]
    fn the_tightest_limit_of_a_group_and_its_ancestors_counts() {
        let mounts = "30 23 0:26 / /sys/fs/cgroup rw,nosuid shared:4 - cgroup2 cgroup2 rw\n";
        let files = [
            ("/sys/fs/cgroup/pod/memory.max", "4000\n"),
            ("/sys/fs/cgroup/pod/cpu.max", "max 100000\n"),
            ("/sys/fs/cgroup/pod/node/memory.max", "max\n"),
            ("/sys/fs/cgroup/pod/node/memory.high", "5000\n"),
            ("/sys/fs/cgroup/pod/node/cpu.max", "50000 100000\n"),
            ("/sys/fs/cgroup/other/memory.max", "1\n"),
        ];
        assert_eq!(limits("0::/pod/node\n", mounts, &files), Limits { memory: Some(4000), cores: Some(0.5) });
        assert_eq!(limits("0::/\n", mounts, &files), Limits::default());
        assert_eq!(limits("", "", &files), Limits::default());
    }

    #[test]
    fn a_mount_may_have_a_backslash_or_a_space() {
        let mounts = r"30 23 0:26 /my\134x2dnode /c\040groups rw - cgroup2 cgroup2 rw";
        assert_eq!(limits(r"0::/my\x2dnode", mounts, &[("/c groups/memory.max", "4000")]).memory, Some(4000));
    }

    #[test]
    fn a_container_of_version_1_sees_its_own_group_as_the_root() {
        let groups = "5:cpuset:/\n4:memory:/docker/a\n3:cpu,cpuacct:/docker/a\n0::/\n";
        let mounts = "1 0 0:1 /docker/a /sys/fs/cgroup/memory ro - cgroup cgroup rw,memory\n\
                      2 0 0:2 /docker/a /sys/fs/cgroup/cpu,cpuacct ro - cgroup cgroup rw,cpu,cpuacct\n";
        let with_quota = |quota| {
            let files = [
                ("/sys/fs/cgroup/memory/memory.limit_in_bytes", "4000\n"),
                ("/sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", quota),
                ("/sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000\n"),
            ];
            limits(groups, mounts, &files)
        };
        assert_eq!(with_quota("250000\n"), Limits { memory: Some(4000), cores: Some(2.5) });
        assert_eq!(with_quota("-1\n").cores, None);
    }
}
