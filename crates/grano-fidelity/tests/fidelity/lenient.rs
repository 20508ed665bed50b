//! Older code that falls back on a default for what it cannot read, or leaves it out.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use grano::{Result, Table};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Deserializer, Serialize};

use crate::support::{Disk, Holder};

/// Which of the three usual catch-alls `attempt` is. Only one test sets it.
static WAY: AtomicU8 = AtomicU8::new(0);

fn attempt<'de, T: DeserializeOwned, D: Deserializer<'de>>(from: D) -> Result<Option<T>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum Either<T> {
        Known(T),
        Other(IgnoredAny),
    }
    Ok(match WAY.load(Relaxed) {
        0 => T::deserialize(from).ok(),
        1 => T::deserialize(serde_json::Value::deserialize(from)?).ok(),
        _ => match Either::deserialize(from)? {
            Either::Known(value) => Some(value),
            Either::Other(_) => None,
        },
    })
}

fn or_default<'de, T: DeserializeOwned + Default, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
    attempt(from).map(Option::unwrap_or_default)
}

#[derive(Deserialize)]
struct Tried<R: DeserializeOwned>(#[serde(deserialize_with = "attempt")] Option<R>);

fn items<'de, R: DeserializeOwned, D: Deserializer<'de>>(from: D) -> Result<Vec<R>, D::Error> {
    Ok(Vec::<Tried<R>>::deserialize(from)?.into_iter().filter_map(|it| it.0).collect())
}

fn entries<'de, R: DeserializeOwned, D: Deserializer<'de>>(from: D) -> Result<BTreeMap<u8, R>, D::Error> {
    let entries = BTreeMap::<u8, Tried<R>>::deserialize(from)?.into_iter();
    Ok(entries.filter_map(|(key, it)| Some((key, it.0?))).collect())
}

macro_rules! version {
    ($name:ident, [$($variant:tt)*], [$($field:tt)*]) => {
        mod $name {
            use super::*;

            #[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
            pub enum Role { #[default] Reader, Writer, $($variant)* }

            #[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
            pub struct Seat { pub number: u8, pub role: Role, $($field)* }

            #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
            pub struct Member {
                #[serde(deserialize_with = "or_default")]
                pub role: Role,
                #[serde(deserialize_with = "or_default")]
                pub invited: Option<Role>,
                #[serde(default, deserialize_with = "or_default", skip_serializing_if = "Option::is_none")]
                pub former: Option<Role>,
                #[serde(deserialize_with = "or_default")]
                pub seat: Seat,
                #[serde(deserialize_with = "or_default")]
                pub spare: Seat,
                #[serde(deserialize_with = "items")]
                pub history: Vec<Role>,
                #[serde(deserialize_with = "entries")]
                pub rooms: BTreeMap<u8, Role>,
                pub visits: u8,
            }

            pub type State = (Member, Table<u8, Member>);

            pub fn visit(member: &mut Member) {
                member.visits += 1;
                member.spare.number += 1;
                member.history.push(Role::Writer);
                member.rooms.insert(member.visits + 10, Role::Writer);
            }

            pub fn overwrite(member: &mut Member) {
                (member.role, member.invited, member.former) = (Role::Writer, Some(Role::Writer), Some(Role::Writer));
                member.history.remove(0);
                member.rooms.insert(2, Role::Writer);
            }

            pub fn reseat(member: &mut Member) {
                member.seat = Seat::default();
                (member.seat.number, member.seat.role) = (9, Role::Writer);
            }

            pub fn both(change: fn(&mut Member)) -> impl Fn(&mut State) {
                move |(member, rows)| [member, rows.get_mut(&0).unwrap()].into_iter().for_each(change)
            }
        }
    };
}

version!(old, [], []);
version!(new, [Owner, Guest(u8), Agent { of: String }], [#[serde(default)] pub heated: bool]);

#[tokio::test]
async fn a_catch_all_erases_nothing_that_it_could_not_read() -> Result<()> {
    use new::Role::{Agent, Guest, Owner, Reader, Writer};
    for way in 0..3 {
        WAY.store(way, Relaxed);
        for role in [Owner, Guest(5), Agent { of: "ann".into() }] {
            println!("way {way}, {role:?}");
            let member = new::Member {
                role: role.clone(),
                invited: Some(role.clone()),
                former: Some(role.clone()),
                seat: new::Seat { number: 3, role: role.clone(), heated: true },
                spare: new::Seat { number: 4, role: Writer, heated: true },
                history: vec![Reader, role.clone(), Writer, role.clone()],
                rooms: [(1, Reader), (2, role.clone()), (3, role.clone())].into(),
                visits: 0,
            };
            let (mut disk, mut model) = (Disk::new(), (member.clone(), Table::from_iter([(0u8, member)])));
            disk.create(Holder { value: model.clone() }).await?;
            let carol = disk.start::<Holder<old::State>>().await?;
            for _ in 0..2 {
                Holder::with(&carol, "it", old::both(old::visit)).await.expect("a visit");
                new::both(new::visit)(&mut model);
            }
            assert_eq!(disk.copy::<new::State>().await?, model);

            disk.with(old::both(old::overwrite)).await.expect("an overwrite");
            disk.with(old::both(old::reseat)).await.expect("a new seat");
            new::both(new::overwrite)(&mut model);
            new::both(new::reseat)(&mut model);
            assert_eq!(disk.copy::<new::State>().await?, model);
        }
    }
    Ok(())
}
