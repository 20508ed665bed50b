//! Imports point one way, in every crate but the vat.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use syn::{Item, UseTree, Visibility};

/// A path from the crate's root.
type Name = Vec<String>;
/// What each module imports.
type Graph = BTreeMap<Name, BTreeSet<Name>>;
/// Where each name that a module re-exports comes from.
type ReExports = BTreeMap<Name, Name>;

/// In these, the files within a folder import one way too.
const STRICT: [&str; 4] = ["grano-wire", "grano-proto", "grano-transport", "grano-runtime"];

/// Its types refer to each other in a circle, and each is defined beside its methods.
const CIRCULAR: &str = "grano-vat";

fn flatten(tree: &UseTree, mut path: Name, out: &mut BTreeSet<Name>) {
    match tree {
        UseTree::Path(step) => {
            match step.ident.to_string().as_str() {
                "crate" => path.clear(),
                "super" => drop(path.pop()),
                "self" => {}
                name => path.push(name.into()),
            }
            flatten(&step.tree, path, out);
        }
        UseTree::Group(group) => group.items.iter().for_each(|item| flatten(item, path.clone(), out)),
        UseTree::Name(syn::UseName { ident }) | UseTree::Rename(syn::UseRename { ident, .. }) => {
            out.insert([path, vec![ident.to_string()]].concat());
        }
        UseTree::Glob(_) => drop(out.insert(path)),
    }
}

/// Adds a module and those in files below it. A path into another crate reads as one of its own items.
fn read(source: &Path, module: Name, graph: &mut Graph, re_exports: &mut ReExports) {
    let stem = source.join(module.join("/"));
    let files = [stem.join("lib.rs"), stem.join("main.rs"), stem.join("mod.rs"), stem.with_extension("rs")];
    let text = files.iter().find_map(|file| std::fs::read_to_string(file).ok()).expect("a module has a file");
    let mut imports = BTreeSet::new();
    for item in syn::parse_file(&text).unwrap().items {
        match item {
            Item::Use(import) if matches!(import.vis, Visibility::Inherited) => {
                flatten(&import.tree, module.clone(), &mut imports);
            }
            Item::Use(export) => {
                let mut sources = BTreeSet::new();
                flatten(&export.tree, module.clone(), &mut sources);
                re_exports
                    .extend(sources.into_iter().map(|it| ([&module, &it[it.len() - 1..]].concat(), it)));
            }
            Item::Mod(child) if child.content.is_none() && child.ident != "tests" => {
                read(source, [module.clone(), vec![child.ident.to_string()]].concat(), graph, re_exports);
            }
            _ => {}
        }
    }
    graph.insert(module, imports);
}

/// An import through a re-export counts as one from the module that defines the item.
fn read_crate(source: &Path) -> Graph {
    let (mut graph, mut re_exports) = (Graph::new(), ReExports::new());
    read(source, Vec::new(), &mut graph, &mut re_exports);
    re_exports.retain(|name, source| name != source && !graph.contains_key(name));
    let origin = |name: Name| std::iter::successors(Some(name), |it| re_exports.get(it).cloned()).last();
    graph
        .into_iter()
        .map(|(module, imports)| (module, imports.into_iter().filter_map(origin).collect()))
        .collect()
}

/// Edges between modules that are `depth` deep at most. A deeper one counts as part of its parent.
fn edges(graph: &Graph, depth: usize) -> Graph {
    let module = |path: &Name| {
        let mut prefixes = (0..=path.len().min(depth)).rev().map(|length| path[..length].to_vec());
        prefixes.find(|prefix| graph.contains_key(prefix)).expect("the root is a module")
    };
    let mut edges = Graph::new();
    for (from, imports) in graph {
        let from = module(from);
        edges.entry(from.clone()).or_default().extend(imports.iter().map(module).filter(|to| *to != from));
    }
    edges
}

/// The modules that can reach themselves.
fn in_circles(edges: &Graph) -> Vec<String> {
    let reaches_itself = |start: &&Name| {
        let (mut seen, mut next) = (BTreeSet::new(), vec![*start]);
        while let Some(module) = next.pop() {
            next.extend(edges[module].iter().filter(|to| seen.insert(*to)));
        }
        seen.contains(*start)
    };
    edges.keys().filter(reaches_itself).map(|module| format!("crate::{}", module.join("::"))).collect()
}

#[test]
fn no_modules_import_each_other_in_a_circle() {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    for folder in std::fs::read_dir(crates).unwrap().map(Result::unwrap) {
        if folder.file_name() == CIRCULAR {
            continue;
        }
        let (name, graph) = (folder.file_name(), read_crate(&folder.path().join("src")));
        let is_strict = STRICT.iter().any(|strict| name == *strict);
        assert!(
            !is_strict || edges(&graph, usize::MAX).values().map(BTreeSet::len).sum::<usize>() > graph.len()
        );
        // Between folders, and then between files.
        for depth in [1].into_iter().chain(is_strict.then_some(usize::MAX)) {
            assert_eq!(in_circles(&edges(&graph, depth)), [""; 0], "in {name:?}");
        }
    }
}

#[test]
fn a_circle_through_a_folder_is_found() {
    let name = |path: &str| path.split_terminator("::").map(String::from).collect::<Name>();
    let imports =
        [("", "a::Item"), ("a", "b::x::Item"), ("b", "b::Item"), ("b::x", "b::Item"), ("b::y", "a::Item")];
    let graph = imports.map(|(module, item)| (name(module), [name(item)].into())).into();
    assert_eq!(in_circles(&edges(&graph, 1)), ["crate::a", "crate::b"]);
    assert_eq!(in_circles(&edges(&graph, usize::MAX)), [""; 0]);
}
