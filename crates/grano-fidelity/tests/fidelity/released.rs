//! Values that version 0.1.0 saved, some of which it could not load.
//!
//! `released.backup` is that version's backup of an object made by [`Archive::new`], after one call of
//! `add_twin`. It must never be written again by a later version.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use grano::{Data, Result, Table};

use crate::keys::Name;
use crate::shapes::{Level, Unit};
use crate::support::Disk;

#[derive(Debug, Data)]
#[serde(tag = "type")]
enum Rule {
    Allow { from: IpAddr, to: SocketAddr, gateway: Ipv4Addr, mask: Vec<u8>, tags: Vec<u8> },
}

#[derive(Debug, Data)]
#[serde(untagged)]
enum Untagged {
    Marked { marker: Unit },
}

#[derive(Debug, Data)]
struct Archive {
    count: u8,
    plain: (IpAddr, i128, u128, Unit),
    tagged: Rule,
    untagged: Untagged,
    deep: Level,
    rules: Table<IpAddr, Rule>,
    wide: Table<i128, IpAddr>,
    deep_rows: Table<u8, Level>,
    names: Table<Name, u8>,
}

impl Archive {
    fn new() -> Self {
        let (v4, v6): (IpAddr, IpAddr) = ([192, 0, 2, 1].into(), "2001:db8::1".parse().unwrap());
        let gateway = [192, 0, 2, 254].into();
        let rule = |from| Rule::Allow {
            from,
            to: (from, 443).into(),
            gateway,
            mask: vec![255, 255, 0, 0],
            tags: vec![],
        };
        Self {
            count: 0,
            plain: (v6, -5, u128::MAX, Unit),
            tagged: rule(v4),
            untagged: Untagged::Marked { marker: Unit },
            deep: Level::nested(1000),
            rules: [(v4, rule(v4)), (v6, rule(v6))].into_iter().collect(),
            wide: [(-1, v4), (1, v6)].into_iter().collect(),
            deep_rows: [(1, Level::nested(200))].into_iter().collect(),
            names: [(Name("ann".into()), 1)].into_iter().collect(),
        }
    }
}

#[grano::object]
impl Archive {
    /// Version 0.1.0 saved this as a second row.
    pub fn add_twin(&mut self) {
        self.names.insert(Name("ANN".into()), 1);
    }

    pub fn show(&self) -> String {
        format!("{self:?}").to_lowercase()
    }

    pub fn edit(&mut self) {
        self.count += 1;
        self.rules.retain(|key, _| key.is_ipv6());
        self.wide.remove(&-1);
        self.wide.insert(1, [127, 0, 0, 1].into());
        self.deep_rows.get_mut(&1).unwrap().0.push(Level::default());
        self.names.remove(&Name("Ann".into()));
    }
}

fn restored() -> Result<Disk> {
    Disk::restored(include_bytes!("released.backup"))
}

#[tokio::test]
async fn all_that_was_acknowledged_loads_and_can_be_changed() -> Result<()> {
    let (mut disk, mut expected) = (restored()?, Archive::new());
    let archive = disk.restart::<Archive>().await?;
    assert_eq!(archive.show().await?, expected.show());
    archive.edit().await?;
    expected.edit();
    assert_eq!(disk.restart::<Archive>().await?.show().await?, expected.show());
    Ok(())
}

#[tokio::test]
async fn fields_in_the_old_spelling_are_kept_by_code_that_does_not_know_them() -> Result<()> {
    mod older {
        #[derive(grano::Data)]
        pub struct Archive {
            count: u8,
        }

        #[grano::object]
        impl Archive {
            pub fn raise(&mut self) {
                self.count += 1;
            }
        }
    }
    mod newer {
        use super::*;

        #[derive(Debug, Data)]
        #[data(version = 2, since = 1)]
        pub struct Archive(super::Archive);

        #[grano::object]
        impl Archive {
            pub fn show(&self) -> String {
                self.0.show()
            }
        }
    }
    let mut disk = restored()?;
    disk.restart::<older::Archive>().await?.raise().await?;
    let expected = Archive { count: 1, ..Archive::new() }.show();
    assert_eq!(disk.restart::<newer::Archive>().await?.show().await?, expected);
    Ok(())
}
