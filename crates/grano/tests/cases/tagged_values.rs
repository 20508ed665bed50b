//! A serde type crosses a call whichever of serde's representations it uses.

use std::net::{IpAddr, Ipv4Addr};

use crate::support::{case, offer, site};

const ADDRESS: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1));

#[derive(Debug, PartialEq, grano::Data)]
#[serde(tag = "type")]
enum Tagged {
    Login { from: IpAddr },
}

#[derive(Debug, PartialEq, grano::Data)]
#[serde(untagged)]
enum Untagged {
    Address(IpAddr),
    Port(u16),
}

#[derive(Debug, PartialEq, grano::Data)]
struct Flattened {
    #[serde(flatten)]
    origin: Origin,
}

#[derive(Debug, PartialEq, grano::Data)]
struct Origin {
    from: IpAddr,
}

/// A test in which one value goes to another node as an argument, and comes from there as a result.
macro_rules! crosses {
    ($name:ident, $type:ty, $value:expr) => {
        #[test]
        fn $name() {
            struct Desk;

            #[grano::object]
            impl Desk {
                pub fn is_expected(&self, given: $type) -> bool {
                    given == $value
                }

                pub fn fetch(&self) -> $type {
                    $value
                }
            }

            case(async {
                let ((_a, alice), (_c, carol)) = (site().await?, site().await?);
                let desk = offer(&carol, Desk, &alice).await?;
                let (argument, result) = (desk.is_expected($value).await, desk.fetch().await);
                assert_eq!((argument, result), (Ok(true), Ok($value)), "as an argument, and as a result");
                Ok(())
            });
        }
    };
}

// A user passes and returns an `IpAddr` inside an internally tagged enum. It arrives unchanged.
crosses!(address_in_a_tagged_enum, Tagged, Tagged::Login { from: ADDRESS });

// A user passes and returns an `IpAddr` inside an untagged enum. It arrives unchanged.
crosses!(address_in_an_untagged_enum, Untagged, Untagged::Address(ADDRESS));

// A user passes and returns an `IpAddr` inside a flattened struct. It arrives unchanged.
crosses!(address_in_a_flattened_struct, Flattened, Flattened { origin: Origin { from: ADDRESS } });
