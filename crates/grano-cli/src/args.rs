//! The command tree. Its comments are the text of `--help`.

use std::path::PathBuf;
use std::time::Duration;

use clap::parser::ValueSource;
use clap::{Args, CommandFactory, FromArgMatches, Parser, Subcommand, ValueEnum};
use grano::Contact;

use crate::config::{Address, Hint, parse_contact};

const DEMO_HELP: &str = "  grano demo                     see a hand-off, a restart and a revocation\n";
const EXIT_CODES: &str = "\
Exit codes:
  0 done   1 failed   2 wrong usage   65 damaged ticket or unfit arguments
  69 not delivered (safe to retry)   74 file, disk or port error   76 outcome unknown
  77 refused or revoked   78 wrong configuration";

fn after_help() -> String {
    let demo = if cfg!(feature = "bench") { DEMO_HELP } else { "" };
    format!("Start here:\n{demo}  grano init && grano node       run a node in this folder\n\n{EXIT_CODES}")
}

/// Share objects between machines, with no authority beyond the references given.
#[derive(Parser)]
#[command(name = "grano", version, after_help = after_help(), max_term_width = 110)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    pub command: Command,
    #[command(flatten)]
    pub target: Target,
    /// Print results and errors as JSON
    #[arg(long, global = true, help_heading = "Common options")]
    pub json: bool,
}

impl Arguments {
    /// Reads this process's arguments. Of `--config` and `--admin`, the command line's beats the environment's.
    pub(crate) fn read() -> Result<Self, clap::Error> {
        // That is how `VARIABLE=${VARIABLE}` leaves one that is not set.
        let is_blank = |arg: &clap::Arg| {
            arg.get_env().and_then(|name| std::env::var(name).ok()).is_some_and(|it| it.trim().is_empty())
        };
        let command = Self::command().mut_args(|arg| if is_blank(&arg) { arg.env(None) } else { arg });
        let matches = command.try_get_matches()?;
        let mut arguments = Self::from_arg_matches(&matches)?;
        let (config, admin) = (matches.value_source("config"), matches.value_source("admin"));
        if config == Some(ValueSource::CommandLine) && admin == Some(ValueSource::EnvVariable) {
            arguments.target.admin = None;
        } else if config == admin && matches!(arguments.command, Command::Admin(_)) {
            let both = "--config (GRANO_CONFIG) and --admin (GRANO_ADMIN) each name a node; give only one";
            return Err(Self::command().error(clap::error::ErrorKind::ArgumentConflict, both));
        }
        Ok(arguments)
    }
}

/// Which node a command is about.
#[derive(Args)]
#[command(next_help_heading = "Common options")]
pub(crate) struct Target {
    /// The node's configuration file, or the folder that holds its grano.toml
    #[arg(
        short,
        long,
        global = true,
        env = "GRANO_CONFIG",
        default_value = "grano.toml",
        value_name = "PATH"
    )]
    pub config: PathBuf,
    /// Administer the node that this admin file names, without reading a configuration
    #[arg(long, global = true, env = "GRANO_ADMIN", hide_env_values = true, value_name = "FILE")]
    pub admin: Option<PathBuf>,
    /// A node to ask if a ticket's host has left its addresses. Separate several with spaces
    #[arg(id = "ask", long = "ask", global = true, env = "GRANO_SEEDS", value_delimiter = ' ', value_parser = parse_contact, value_name = "KEY@HOST:PORT")]
    pub seeds: Vec<Contact>,
}

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Show a hand-off, a host restart and a revocation on a local cluster, then check it under load
    #[cfg(feature = "bench")]
    Demo,
    /// Write a working configuration and key for one node, or for several that keep each other's ledgers
    #[command(
        after_help = "Examples:\n  grano init\n  grano init site -a a.example.com:7100 -a b.example.com:7100 -a c.example.com:7100"
    )]
    Init {
        /// Where to write. Several nodes go in node0, node1, ... below it
        #[arg(default_value = ".")]
        folder: PathBuf,
        /// Where others will reach a node. Give it once, or once for each of three nodes or more
        #[arg(
            short,
            long,
            value_name = "HOST:PORT",
            value_delimiter = ',',
            default_value = "127.0.0.1:7100"
        )]
        address: Vec<Address>,
    },
    /// Run a node. SIGTERM hands its tenants to a keeper and stops it; Ctrl-C just stops it
    Node {
        /// Stop when standard input closes
        #[arg(long, hide = true)]
        supervised: bool,
        /// Only check the node's files, but for its data. The node may be running
        #[arg(long)]
        check: bool,
    },
    /// Run several nodes on this machine
    #[command(subcommand)]
    Cluster(ClusterCommand),
    /// Print the node's public key and address, as other nodes' configurations name it
    Id,
    #[command(flatten)]
    Shell(ShellCommand),
    #[command(flatten)]
    Admin(AdminCommand),
    /// Put a backup in the data folder of a stopped node
    Restore {
        /// A file written by `grano backup`
        #[arg(required_unless_present = "empty", requires = "purpose")]
        file: Option<PathBuf>,
        /// Take the place of the node that was backed up, and send the posts that it had waiting
        #[arg(long, group = "purpose", conflicts_with = "empty")]
        live: bool,
        /// Only try the backup out: the node will dial nobody
        #[arg(long, group = "purpose", conflicts_with = "empty")]
        drill: bool,
        /// Let a node whose data is lost start with none, and so with no tenants
        #[arg(long, conflicts_with = "file")]
        empty: bool,
    },
    /// Generate load, inject faults and check the five promises
    #[cfg(feature = "bench")]
    #[command(subcommand)]
    Bench(grano_bench::Command),
    /// Print a completion script for a shell
    Completions { shell: clap_complete::Shell },
}

#[derive(Subcommand)]
pub(crate) enum ClusterCommand {
    /// Start the nodes, each a process with its own port and folder, until Ctrl-C
    Up(ClusterUp),
}

#[derive(Args)]
pub(crate) struct ClusterUp {
    /// How many nodes a new cluster has [default: 3]
    #[arg(short, long, value_parser = clap::value_parser!(u16).range(1..=1000))]
    pub nodes: Option<u16>,
    /// The cluster's folder. One that exists is started again as it was
    #[arg(long, default_value = "grano-cluster")]
    pub dir: PathBuf,
    /// The first of a new cluster's ports, two for each node [default: any that are free]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub base_port: Option<u16>,
    /// Don't replicate a new cluster's ledgers
    #[arg(long)]
    pub no_keepers: bool,
}

#[derive(Clone, Copy, ValueEnum)]
pub(crate) enum Language {
    Typescript,
    Python,
}

/// Commands that need a ticket and nothing else.
#[derive(Subcommand)]
pub(crate) enum ShellCommand {
    /// List the methods of the object behind a ticket
    Describe {
        /// A ticket, a file that holds one, or - for standard input
        ticket: String,
        /// Print them as a type for the JavaScript or the Python package
        #[arg(long, value_name = "LANGUAGE")]
        types: Option<Language>,
    },
    /// Call a method of the object behind a ticket
    #[command(after_help = "\
Arguments are JSON, but text needs no quotes. A ticket, at any depth, is passed as a reference.
Where the method takes a reference or bytes, @FILE reads them from a file and @- from standard input.

Examples:
  grano call plan.ticket append 'Ship on Friday.'
  grano call bot.ticket review @plan.ticket
  grano call files.ticket put logo.png @logo.png")]
    Call {
        /// A ticket, a file that holds one, or - for standard input
        ticket: String,
        /// The name of the method
        method: String,
        /// Its arguments, one word each. Put -- before any that starts with a dash
        #[arg(allow_negative_numbers = true)]
        arguments: Vec<String>,
        /// Stop waiting after this long. The call may have run by then, or may yet
        #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
        timeout: Duration,
        /// Never start the call later than this. It is refused if its object is behind OCapN
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
        start_within: Option<Duration>,
    },
    /// Store a file of any size in a share, or in any object that has its `upload` method
    Upload {
        /// A ticket, a file that holds one, or - for standard input
        ticket: String,
        /// The name to store it under
        name: String,
        /// The file to read
        file: PathBuf,
        /// Take a pipe too, whose end passes for the end of the data even if its writer has died halfway
        #[arg(long)]
        trust_end: bool,
    },
    /// Fetch a file from a share, or from any object that has its `download` method
    Download {
        /// A ticket, a file that holds one, or - for standard input
        ticket: String,
        /// The name that it is stored under
        name: String,
        /// The new file. It appears whole or not at all
        file: PathBuf,
    },
}

/// Commands that need a running node's admin file.
#[derive(Subcommand)]
pub(crate) enum AdminCommand {
    /// Add, list, find, move, back up and remove tenants
    #[command(subcommand)]
    Tenant(TenantCommand),
    /// Create, list and delete saved objects
    #[command(subcommand)]
    Object(ObjectCommand),
    /// Mint, list and revoke tickets
    #[command(subcommand)]
    Ticket(TicketCommand),
    /// Show the node's health, tenants, links and keepers once
    Status,
    /// Watch methods, tenants, links, rates, queues and keepers; q quits
    Top {
        /// Watch the methods and nodes of the whole fleet
        #[arg(long)]
        fleet: bool,
        /// The time between updates
        #[arg(long, default_value = "1s", value_parser = humantime::parse_duration)]
        interval: Duration,
        /// Stop after this many updates
        #[arg(short = 'n', long)]
        count: Option<usize>,
    },
    /// Show who holds the most, or why one object is still alive
    Retention {
        /// Only this tenant's objects
        tenant: Option<String>,
        /// One object: its id from a listing, or a saved object as KIND/NAME
        #[arg(long, requires = "tenant")]
        object: Option<String>,
        /// How many rows to show
        #[arg(long, default_value_t = 20)]
        limit: usize,
    },
    /// Hand the node's tenants to a keeper, and keep running
    Drain,
    /// Take the node's tenants back after a drain
    Undrain,
    /// Move the node to another address. It updates its file and restarts itself, and tickets follow it
    Readdress {
        /// Where others will reach it. It keeps its wss:// URLs, unless one is given too
        #[arg(required = true, value_name = "HOST:PORT", value_delimiter = ',')]
        advertise: Vec<Hint>,
        /// What to bind [default: that address, or its port if the node listens on every interface]
        #[arg(long, value_name = "HOST:PORT")]
        listen: Option<String>,
    },
    /// List, check, add, retire and restart your nodes
    #[command(subcommand)]
    Fleet(FleetCommand),
    /// Replace a keeper, or go on without those that are gone
    #[command(subcommand)]
    Keeper(KeeperCommand),
    /// Copy the running node's ledger to a new file that only you can read
    Backup { file: PathBuf },
}

#[derive(Subcommand)]
pub(crate) enum TenantCommand {
    /// Add a tenant with a new identity; one that exists stays as it is
    Add {
        name: String,
        /// Look for it in the whole fleet, and add it at a node that has room
        #[arg(long)]
        fleet: bool,
    },
    /// Add every tenant in a list, create the objects that it names, and mint a ticket for each
    Import {
        /// A file whose lines are TENANT or TENANT/KIND/NAME. What exists stays as it is
        list: PathBuf,
        /// A new file for each object's line, a tab and its ticket. Only you can read it
        #[arg(short, long, value_name = "FILE")]
        out: Option<PathBuf>,
        /// Look for each tenant in the whole fleet, and spread the new ones over it
        #[arg(long)]
        fleet: bool,
    },
    /// Copy one tenant's key and data to a new file that only you can read
    Backup { name: String, file: PathBuf },
    /// Bring back a tenant that was removed or lost, from a file of `grano tenant backup`
    Restore { file: PathBuf },
    /// List the tenants
    List,
    /// Ask the whole fleet where a tenant is
    Find {
        /// The tenant's name, or the start of its key
        name: String,
    },
    /// Make another node of the fleet a tenant's home. Its tickets go on working
    Move {
        /// The tenant's name, or the start of its key
        name: String,
        /// That node's address or id, or the start of its key
        #[arg(value_name = "NODE")]
        to: String,
    },
    /// Serve a tenant that stays `arriving`, because its last home has lost it, or is lost for good
    Force {
        name: String,
        /// Confirm that it would have two homes if that ledger came back, and that its grants are closed until reopened
        #[arg(long, required = true)]
        accept_loss: bool,
    },
    /// Remove a tenant
    Remove {
        name: String,
        /// Also when it has objects or tickets, which are then lost for good
        #[arg(long)]
        force: bool,
        /// Also when it has posts that cannot be delivered first, which then never arrive
        #[arg(long, requires = "force")]
        drop_posts: bool,
        /// Before `grano tenant restore`: tell nobody that it has ended. Its own undelivered posts are dropped
        #[arg(long, requires = "force")]
        for_restore: bool,
    },
    /// List a tenant's failed posts, its alarms and its posts that wait
    Posts { name: String },
}

/// An object as operators name it.
#[derive(Args, Clone, grano::Data, serde::Serialize, serde::Deserialize)]
#[data(ignore_serde)]
pub(crate) struct ObjectName {
    /// The tenant's name, or the start of its key
    pub tenant: String,
    /// document, share, bot or a kind of your own; for tickets also reader and folder
    pub kind: String,
    /// The object's name; a folder's is SHARE/PATH
    pub name: String,
}

#[derive(Subcommand)]
pub(crate) enum ObjectCommand {
    /// Create an empty object that keeps its state in the ledger
    Create(ObjectName),
    /// List a tenant's saved objects
    List { tenant: String },
    /// Delete an object and its state for good
    Delete(ObjectName),
}

/// What a grant is minted with.
#[derive(Args, Default, grano::Data)]
pub(crate) struct GrantOptions {
    /// Note whom or what it is for. Listings show this, and the ticket does not
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    pub label: String,
    /// Let the ticket expire after a time such as 90m or 7d
    #[arg(long, value_name = "TIME", value_parser = parse_lifetime)]
    pub expires_in: Option<Duration>,
    /// Allow only what this role does, such as viewer or editor
    #[arg(long, value_name = "NAME")]
    pub role: Option<grano::Role>,
    /// Only introduce, as for an inbox: what is returned, minted or passed in through it outlasts its revocation
    #[arg(long)]
    pub first_contact: bool,
}

#[derive(Subcommand)]
pub(crate) enum TicketCommand {
    /// Make a ticket for an object. It is shown once, and whoever has it can use the object
    Mint {
        #[command(flatten)]
        object: ObjectName,
        #[command(flatten)]
        options: GrantOptions,
        /// Write the ticket to a new file that only you can read
        #[arg(short, long, value_name = "FILE")]
        out: Option<PathBuf>,
        /// Give the ticket as an ocapn:// link, for other OCapN implementations
        #[arg(long)]
        ocapn: bool,
    },
    /// Make a login: a ticket that opens what a user's account does. Her shares outlast it
    Login {
        tenant: String,
        /// The account: its grant's id, its ticket, or a file that holds that
        account: String,
        /// End the login after a time such as 90m or 7d
        #[arg(long, value_name = "TIME", value_parser = parse_lifetime, default_value = "12h")]
        expires_in: Duration,
        /// Write the ticket to a new file that only you can read
        #[arg(short, long, value_name = "FILE")]
        out: Option<PathBuf>,
    },
    /// List a tenant's grants. The node does not know the tickets themselves
    List {
        tenant: String,
        /// Only the grants of one object, of this kind
        #[arg(requires = "name")]
        kind: Option<String>,
        /// That object's name
        name: Option<String>,
    },
    /// Show who re-shared to whom: each grant, and below it those that were minted under it
    Tree {
        tenant: String,
        /// Start at this grant: its id, its ticket, or a file that holds that [default: every grant]
        grant: Option<String>,
    },
    /// Revoke a ticket, and every reference and ticket that came from it
    Revoke {
        tenant: String,
        /// A grant's id, a ticket, a file that holds one, or - for standard input
        grant: String,
    },
    /// Reopen grants that a restore, a copied data folder or a force closed
    Reopen {
        #[arg(required_unless_present = "all")]
        tenant: Option<String>,
        /// Grant ids, tickets or their files. Leave out any that you revoked after the backup
        #[arg(required_unless_present = "all")]
        grants: Vec<String>,
        /// Every grant that the latest restore closed, of the tenant or else of the node, even any revoked after the backup
        #[arg(long, conflicts_with = "grants")]
        all: bool,
    },
}

#[derive(Subcommand)]
pub(crate) enum FleetCommand {
    /// List the nodes
    List,
    /// Ask every node how it is
    Status,
    /// Restart each node in turn as the program that is now installed there, and stop at one that does not come back
    Restart(Rolling),
    /// Move tenants off the nodes whose messages wait, and onto those that are nearly empty
    Rebalance(Rebalance),
    /// Write a new node's folder, and tell every node of it
    Add {
        /// Where to write
        folder: PathBuf,
        /// Where others will reach it
        #[arg(short, long, value_name = "HOST:PORT")]
        address: Address,
        /// Where pages will reach it, behind a proxy [default: the URL that the fleet shares]
        #[arg(long, value_name = "wss://..", value_parser = parse_url)]
        url: Option<String>,
        /// One of its two keepers [default: the last two nodes of the fleet that answer]
        #[arg(long = "keeper", value_name = "NODE")]
        keepers: Vec<String>,
    },
    /// Move a node's keeping and its tenants to other nodes, and take it out of the fleet for good
    Retire {
        /// Its address or id, or the start of its key. Run this on it, or if it is lost on the keeper that serves its ledger
        node: String,
        /// A node to take its tenants [default: all the others, in turn]
        #[arg(long, value_name = "NODE")]
        to: Vec<String>,
    },
}

#[derive(Args)]
pub(crate) struct Rebalance {
    /// Show the first moves, and make none
    #[arg(long)]
    pub dry_run: bool,
    /// Also move tenants whose holders have references that do not follow, which breaks those
    #[arg(long)]
    pub break_references: bool,
    /// A node whose messages wait longer than this on average is full
    #[arg(long, value_name = "TIME", default_value = "1ms", value_parser = humantime::parse_duration)]
    pub long_wait: Duration,
    /// How long to watch the nodes before each round of moves, from 1s to 10m
    #[arg(long, value_name = "TIME", default_value = "5s", value_parser = parse_watch)]
    pub watch: Duration,
}

fn parse_url(text: &str) -> Result<String, String> {
    match text.parse()? {
        crate::config::Hint::WebSocket(url) => Ok(url),
        _ => Err("a URL begins with wss:// or ws://".into()),
    }
}

fn parse_watch(text: &str) -> Result<Duration, String> {
    let time = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    let fits = (Duration::from_secs(1)..=Duration::from_mins(10)).contains(&time);
    fits.then_some(time).ok_or_else(|| "give a time from 1s to 10m".to_owned())
}

#[derive(Args)]
pub(crate) struct Rolling {
    /// Only these nodes, each by its address or id, or the start of its key [default: all]
    #[arg(value_name = "NODE")]
    pub nodes: Vec<String>,
    /// After the first, restart up to this many together. No two of them share a ledger
    #[arg(long, value_name = "COUNT", default_value = "1")]
    pub at_once: std::num::NonZeroUsize,
    /// Only the nodes that have been up for this long, as to go on after a stop
    #[arg(long, value_name = "TIME", default_value = "0s", value_parser = humantime::parse_duration)]
    pub older_than: Duration,
    /// How long a node may take to stop and be ready again
    #[arg(long, value_name = "TIME", default_value = "3m", value_parser = humantime::parse_duration)]
    pub patience: Duration,
}

#[derive(Subcommand)]
pub(crate) enum KeeperCommand {
    /// Move a replica of this node's ledger to another node, and update the configuration file
    Replace {
        /// The key of the keeper to drop, or its first digits as `grano status` shows them
        old: String,
        /// The new keeper, as `grano id` prints it there. It must be in the fleet, or its `keeps_for` must name this node
        #[arg(value_parser = parse_contact, value_name = "KEY@HOST:PORT")]
        new: Contact,
    },
    /// Make a ledger go on without the members that do not answer. Only for machines that are gone for good
    Force {
        /// The start of the key of the ledger's home node [default: this node's own ledger]
        home: Option<String>,
        /// Confirm that writes which only they held are lost, and that grants may be closed until reopened
        #[arg(long, required = true)]
        accept_loss: bool,
    },
}

fn parse_lifetime(text: &str) -> Result<Duration, String> {
    const CENTURY: Duration = Duration::from_hours(100 * 366 * 24);
    match humantime::parse_duration(text).map_err(|error| error.to_string())? {
        Duration::ZERO => Err("the ticket would have expired already".to_owned()),
        lifetime if lifetime > CENTURY => {
            Err("that is over 100 years; leave it out for no expiry".to_owned())
        }
        lifetime => Ok(lifetime),
    }
}
