//! Finds the code of a Rust file that is not sync logic, and two kinds of mutation that
//! cargo-mutants lacks: deleting a statement, such as a sync, and making a condition constant.

use std::ops::Range;

use syn::spanned::Spanned;
use syn::visit::{self, Visit};
use syn::{Block, Expr, ExprIf, ExprMethodCall, Ident, ImplItemFn, ItemFn, ItemMod, Stmt};

use crate::mutant::Mutation;

/// Calls that report to the simulator or inject a leak.
const EXCLUDED_METHODS: [&str; 3] = ["log", "assert_sometimes", "leak_into_commit"];
/// Only injected bugs or the contract call these.
const EXCLUDED_FUNCTIONS: [&str; 12] = [
    "begin_catch_up",
    "delete_repeated_creation",
    "drop_unmatched_operations",
    "get_name",
    "get_timestamp",
    "has_own_author",
    "has_pending_pages",
    "is_unconfirmed",
    "list_previous_versions",
    "list_services",
    "omit_removals",
    "read_matching_notes",
];

pub struct Syntax<'a> {
    source: &'a str,
    functions: Vec<(Range<usize>, String)>,
    excluded_ranges: Vec<Range<usize>>,
    replacements: Vec<(Range<usize>, String)>,
    /// They may start inside excluded code, such as a call of `log` that opens the body.
    body_replacements: Vec<(Range<usize>, String)>,
}

fn get_range(node: &impl Spanned) -> Range<usize> {
    node.span().byte_range()
}

impl<'a> Syntax<'a> {
    pub fn parse(source: &'a str) -> syn::Result<Self> {
        let mut syntax = Self {
            source,
            functions: Vec::new(),
            excluded_ranges: Vec::new(),
            replacements: Vec::new(),
            body_replacements: Vec::new(),
        };
        syntax.visit_file(&syn::parse_file(source)?);
        Ok(syntax)
    }

    pub fn add_mutation(&mut self, range: Range<usize>, replacement: impl Into<String>) {
        self.replacements.push((range, replacement.into()));
    }

    /// `range` covers all statements of a function.
    pub fn add_body_replacement(&mut self, range: Range<usize>, replacement: String) {
        self.body_replacements.push((range, replacement));
    }

    /// Returns the mutations that are outside the excluded code.
    pub fn into_mutations(self) -> Vec<Mutation> {
        let is_excluded =
            |offset| (self.excluded_ranges.iter()).any(|range| range.contains(offset));
        (self.replacements.iter())
            .filter(|(range, _)| !is_excluded(&range.start))
            .chain(&self.body_replacements)
            .map(|(range, replacement)| Mutation {
                range: range.clone(),
                replacement: replacement.clone(),
                function_name: self.find_function_name(range.start),
            })
            .filter(|mutation| {
                let name = mutation.function_name.as_deref();
                !name.is_some_and(|name| EXCLUDED_FUNCTIONS.contains(&name))
            })
            .collect()
    }

    /// Returns them in source order, each with its braces.
    pub fn list_function_bodies(self) -> impl Iterator<Item = Range<usize>> {
        self.functions.into_iter().map(|(range, _)| range)
    }

    fn find_function_name(&self, offset: usize) -> Option<String> {
        let mut functions = self.functions.iter();
        let (_, name) = functions.rfind(|(range, _)| range.contains(&offset))?;
        Some(name.clone())
    }

    fn add_function(&mut self, name: &Ident, body: &Block) {
        self.functions.push((get_range(body), name.to_string()));
    }
}

impl<'ast> Visit<'ast> for Syntax<'_> {
    fn visit_item_mod(&mut self, module: &'ast ItemMod) {
        if module.ident != "tests" {
            visit::visit_item_mod(self, module);
        }
    }

    fn visit_item_fn(&mut self, function: &'ast ItemFn) {
        self.add_function(&function.sig.ident, &function.block);
        visit::visit_item_fn(self, function);
    }

    fn visit_impl_item_fn(&mut self, function: &'ast ImplItemFn) {
        self.add_function(&function.sig.ident, &function.block);
        visit::visit_impl_item_fn(self, function);
    }

    fn visit_stmt(&mut self, statement: &'ast Stmt) {
        if let Stmt::Expr(_, Some(_)) = statement {
            self.add_mutation(get_range(statement), "");
        }
        visit::visit_stmt(self, statement);
    }

    fn visit_expr_if(&mut self, expression: &'ast ExprIf) {
        let range = get_range(&expression.cond);
        let condition = &self.source[range.clone()];
        // A negated `has_bug` guards correct code.
        if condition.contains("has_bug(") && !condition.contains("!self.defects.has_bug(") {
            self.excluded_ranges.push(get_range(expression));
        } else if !matches!(*expression.cond, Expr::Let(_)) {
            self.add_mutation(range.clone(), "true");
            self.add_mutation(range, "false");
        }
        visit::visit_expr_if(self, expression);
    }

    fn visit_expr_method_call(&mut self, call: &'ast ExprMethodCall) {
        if EXCLUDED_METHODS.iter().any(|name| call.method == name) {
            self.excluded_ranges.push(get_range(call));
        }
        visit::visit_expr_method_call(self, call);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mutates_statements_and_conditions_but_no_injected_bug_log_or_test() {
        let source = "
            fn save() {
                context.log(1);
                if is_dirty { context.sync(); }
                if self.defects.has_bug(Bug::A) { context.delete(); }
            }
            mod tests { fn check() { save(); } }";
        let mutations = Syntax::parse(source).unwrap().into_mutations();
        let replacements: Vec<_> = (mutations.iter())
            .map(|mutation| (&source[mutation.range.clone()], &*mutation.replacement))
            .collect();
        let expected = [
            ("is_dirty", "true"),
            ("is_dirty", "false"),
            ("context.sync();", ""),
        ];
        assert_eq!(replacements, expected);
        assert_eq!(mutations[0].function_name.as_deref(), Some("save"));
    }
}
