//! Turns a task's function into three things: a function that makes a `Call`, a registration that
//! lets the guest run the body, and a line of the module's manifest.
//!
//! `kiln build` sets `cfg(kiln_module)` for the one crate that it is making a module of. In that
//! crate's dependencies, a task gets only the first of the three, and its calls name its own module.

use std::ops::Range;

use proc_macro2::{Literal, Span, TokenStream};
use quote::{ToTokens, format_ident, quote, quote_spanned};
use serde_json::{Map, Value, json};
use syn::{
    Error, FnArg, Ident, ItemFn, Pat, Result, ReturnType, Signature, Type, ext::IdentExt,
    spanned::Spanned,
};

use crate::settings;

/// Serde implements its traits for tuples up to this length.
const MAX_PARAMS: usize = 16;
/// `ROOM_BYTES` in `sdk/shape.rs`.
const SHAPE_ROOM_BYTES: usize = 64;

struct Param<'a> {
    name: Ident,
    shape: &'a Type,
}

pub(crate) fn task(settings: TokenStream, function: TokenStream) -> Result<TokenStream> {
    let mut declared = settings::parse(settings)?;
    let function: ItemFn = syn::parse2(function)
        .map_err(|error| Error::new(error.span(), "`#[kiln::task]` goes on an `async fn`"))?;
    let ItemFn { attrs, vis, sig, block } = &function;
    check(sig)?;
    let params = sig.inputs.iter().enumerate().map(param).collect::<Result<Vec<_>>>()?;

    let ident = &sig.ident;
    let name = declared.entry("name").or_insert_with(|| ident.unraw().to_string().into());
    let name = name.as_str().unwrap_or_default().to_owned();
    let crate_name = std::env::var("CARGO_CRATE_NAME").unwrap_or_default();
    let natively = settings_for_tests(&crate_name, &declared);
    let (may_join, manifest) = (may_join(&declared), manifest_section(declared, &params));

    let names: Vec<_> = params.iter().map(|param| &param.name).collect();
    let shapes: Vec<_> = params.iter().map(|param| param.shape).collect();
    // An empty tuple would encode as nil, and arguments are always an array.
    let (tuple, tuple_shape) = if params.is_empty() {
        (quote!([]), quote!([(); 0]))
    } else {
        (quote!((#(#names,)*)), quote!((#(#shapes,)*)))
    };
    let (value, into_result) = returns(&sig.output);
    let (equalities, equality) = (shapes.iter().map(equality), equality(&value));
    let (count, labels) = (params.len() as u32, names.iter().map(|it| it.unraw().to_string()));
    // The body is a method so that its name, used inside it, still means the function that makes a
    // `Call`. It is polled through a frame of the same name, which stays in backtraces.
    let body = quote_spanned!(sig.span()=> KilnBody::#ident(#(#names),*));
    let lints = attrs.iter().filter(|attr| !attr.path().is_ident("doc"));
    Ok(quote! {
        #(#attrs)*
        #[allow(dead_code)]
        #vis fn #ident(#(#names: #shapes),*) -> ::kiln::Call<#value> {
            #[allow(unexpected_cfgs)]
            const __KILN_CRATE: (&str, bool) = (#crate_name, ::std::cfg!(kiln_module));
            ::kiln::Call::__of_task(__KILN_CRATE, #name, #count, &|__kiln_arguments| {
                #(__kiln_arguments.push(#labels, &#names, #equalities)?;)*
                ::std::result::Result::Ok(())
            })
        }

        #[allow(unexpected_cfgs)]
        const _: () = {
            // `kiln build` finds the crates that have tasks by their use of this variable.
            _ = ::std::option_env!("KILN_CRATE_HAS_TASKS");

            #manifest

            #(::kiln::__private::travels::<#shapes>();)*
            ::kiln::__private::travels::<#value>();

            struct KilnBody;
            impl KilnBody {
                #(#lints)*
                #sig #block
            }

            struct KilnTask;
            impl KilnTask {
                #[inline(never)]
                fn #ident<T>(poll: impl ::std::ops::FnOnce() -> T) -> T {
                    poll()
                }
            }

            #[allow(dead_code)]
            const __KILN_ENTRYPOINT: ::kiln::__private::Entrypoint = ::kiln::__private::Entrypoint {
                name: #name,
                may_join: #may_join,
                #[cfg(not(target_family = "wasm"))]
                declared: #natively,
                start: |args| ::kiln::__private::enter(args, #equality, |#tuple: #tuple_shape| async move {
                    let mut body = ::std::pin::pin!(#body);
                    #into_result(::std::future::poll_fn(|context| {
                        KilnTask::#ident(|| ::std::future::Future::poll(body.as_mut(), context))
                    }).await)
                }),
            };

            #[cfg(any(kiln_module, not(target_family = "wasm")))]
            ::kiln::__private::inventory::submit!(__KILN_ENTRYPOINT);
        };
    })
}

fn may_join(declared: &Map<String, Value>) -> bool {
    let caps = declared.get("caps").and_then(Value::as_array);
    caps.is_some_and(|caps| caps.iter().any(|it| it == "join" || it == "spawn"))
}

/// This type's `==`, if it has one.
fn equality(shape: &impl ToTokens) -> TokenStream {
    quote!(({
        #[allow(unused_imports)]
        use ::kiln::__private::Incomparable as _;
        ::kiln::__private::EqualityOf::<#shape>::EQUALITY
    }))
}

/// The settings that `kiln::testing` enforces, as a value of its `TaskSettings`.
fn settings_for_tests(crate_name: &str, declared: &Map<String, Value>) -> TokenStream {
    let enforced =
        ["name", "caps", "grants", "cache", "retries", "log_bytes", "write_bytes", "live_children"];
    let fields = enforced.into_iter().filter_map(|key| {
        let value = match declared.get(key)? {
            Value::String(text) => quote!(#text),
            Value::Array(words) => {
                let words = words.iter().filter_map(Value::as_str);
                quote!(&[#(#words),*])
            }
            plain => plain.to_string().parse().ok()?,
        };
        let key = format_ident!("{key}");
        Some(quote!(#key: #value))
    });
    quote!(::kiln::testing::TaskSettings { crate_name: #crate_name, #(#fields,)* ..::kiln::testing::TaskSettings::DEFAULT })
}

fn check(sig: &Signature) -> Result<()> {
    let refuse = |at: &dyn ToTokens, message: &str| Err(Error::new_spanned(at, message));
    if sig.asyncness.is_none() {
        return refuse(&sig.fn_token, "a task is an `async fn`; add `async`");
    }
    if !sig.generics.params.is_empty() {
        return refuse(&sig.generics, "a task cannot be generic; write one for each type");
    }
    if sig.inputs.len() > MAX_PARAMS {
        return refuse(&sig.inputs, "a task takes at most 16 arguments; group some in a struct");
    }
    if sig.unsafety.is_some() {
        return refuse(&sig.unsafety, "a task cannot be `unsafe`, since any client may run it");
    }
    let ReturnType::Type(_, shape) = &sig.output else { return Ok(()) };
    let is_task = |last: &syn::PathSegment| last.ident == "Task" && !last.arguments.is_none();
    for part in parts(shape) {
        if matches!(part, Type::Path(path) if path.path.segments.last().is_some_and(is_task)) {
            return refuse(part, "a `Task` does not outlive its parent; return the joined value");
        }
    }
    check_shape(shape)
}

fn check_shape(shape: &Type) -> Result<()> {
    parts(shape).into_iter().try_for_each(|part| {
        let message = match part {
            Type::Reference(_) => {
                "a task may run on another machine, so it cannot borrow; use an owned type, such as `String` or `Blob`"
            }
            Type::ImplTrait(_) => "a task's boundary needs a concrete type, not `impl Trait`",
            _ => return Ok(()),
        };
        Err(Error::new_spanned(part, message))
    })
}

/// The type and all the types inside it, except a `Result`'s error type, which is sent as text.
fn parts(shape: &Type) -> Vec<&Type> {
    let shape = bare(shape);
    let inner: Vec<_> = match shape {
        Type::Tuple(tuple) => tuple.elems.iter().collect(),
        Type::Array(array) => vec![&*array.elem],
        Type::Path(path) => path.path.segments.last().map(type_arguments).unwrap_or_default(),
        _ => Vec::new(),
    };
    std::iter::once(shape).chain(inner.into_iter().flat_map(parts)).collect()
}

/// The type without parentheses, or the unseen ones that `macro_rules!` puts around a `$shape:ty`.
fn bare(shape: &Type) -> &Type {
    match shape {
        Type::Group(group) => bare(&group.elem),
        Type::Paren(paren) => bare(&paren.elem),
        _ => shape,
    }
}

fn type_arguments(segment: &syn::PathSegment) -> Vec<&Type> {
    let syn::PathArguments::AngleBracketed(arguments) = &segment.arguments else { return vec![] };
    let types = arguments.args.iter().filter_map(|argument| match argument {
        syn::GenericArgument::Type(shape) => Some(shape),
        _ => None,
    });
    types.take(if segment.ident == "Result" { 1 } else { usize::MAX }).collect()
}

fn param((index, input): (usize, &FnArg)) -> Result<Param<'_>> {
    let FnArg::Typed(typed) = input else {
        return Err(Error::new_spanned(input, "a task is a free function; it cannot take `self`"));
    };
    check_shape(&typed.ty)?;
    let name = match &*typed.pat {
        Pat::Ident(pattern) => pattern.ident.clone(),
        _ => format_ident!("argument_{index}", span = Span::call_site()),
    };
    Ok(Param { name, shape: &typed.ty })
}

/// Puts a task's line of the manifest in the module's custom section.
fn manifest_section(declared: Map<String, Value>, params: &[Param]) -> TokenStream {
    let (line, rooms) = manifest_line(declared, params);
    let (room_starts, room_ends): (Vec<_>, Vec<_>) =
        rooms.iter().map(|it| (it.start, it.end)).unzip();
    let line_len = line.len();
    let line = Literal::byte_string(line.as_bytes());
    let shapes = params.iter().map(|param| param.shape);
    quote! {
        #[cfg(kiln_module)]
        #[unsafe(link_section = "kiln.entrypoints")]
        #[allow(dead_code)]
        static MANIFEST: [u8; #line_len] = {
            #[allow(unused_imports)]
            use ::kiln::__private::Unknown as _;
            #[allow(unused_mut)]
            let mut line = *#line;
            #(::kiln::__private::Shape::fill(
                ::kiln::__private::ShapeOf::<#shapes>::SHAPE, &mut line, #room_starts..#room_ends
            );)*
            line
        };
    }
}

/// A task's line of the manifest, and the room in it for each parameter's shape. See `sdk/shape.rs`.
fn manifest_line(declared: Map<String, Value>, params: &[Param]) -> (String, Vec<Range<usize>>) {
    let (mut line, mut rooms) = (Value::Object(declared).to_string(), Vec::new());
    line.pop();
    line += r#","params":["#;
    for (index, param) in params.iter().enumerate() {
        let (comma, name) =
            (if index > 0 { "," } else { "" }, json!(param.name.unraw().to_string()));
        line += &format!(r#"{comma}{{"name":{name},"shape":"#);
        let shape = format!("{:SHAPE_ROOM_BYTES$}", json!(spelling(param.shape)).to_string());
        rooms.push(line.len()..line.len() + shape.len());
        line += &(shape + "}");
    }
    (line + "]}\n", rooms)
}

/// What to call a type that the SDK does not know. It must not be taken for one that it does.
fn spelling(shape: &Type) -> String {
    let text = shape.to_token_stream().to_string().replace(' ', "");
    let text = text.replace(',', ", ").replace(';', "; ");
    let innermost = text.trim_end_matches('>').rsplit([':', '<']).next().unwrap_or_default();
    let is_namesake = ["Blob", "Tree", "String", "PathBuf"].contains(&innermost);
    if is_namesake && !text.contains(',') { text + " as JSON" } else { text }
}

/// The type that a join gives, and the function that makes a `kiln::Result` of the body's value.
fn returns(output: &ReturnType) -> (TokenStream, TokenStream) {
    let ReturnType::Type(_, shape) = output else {
        return (quote!(()), quote!(::kiln::Result::Ok));
    };
    // An alias can hide a `Result` from a macro, so the compiler decides.
    let is_result = quote!({
        #[allow(unused_imports)]
        use ::kiln::__private::NoResult as _;
        ::kiln::__private::KindOf::<#shape>::IS_RESULT
    });
    let returned =
        quote_spanned!(shape.span()=> <#shape as ::kiln::__private::Returned<#is_result>>);
    (
        quote_spanned!(shape.span()=> #returned::Value),
        quote_spanned!(shape.span()=> #returned::into_result),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_misuse_says_what_to_change() {
        let plain = "async fn f() {}";
        for (settings, function, advice) in [
            ("", "fn f() {}", "add `async`"),
            ("", "struct S;", "goes on an `async fn`"),
            ("", "async fn f<T>(t: T) {}", "cannot be generic"),
            ("", "async fn f(&self) {}", "cannot take `self`"),
            ("", "async fn f(s: &str) {}", "use an owned type"),
            ("", "async fn f(s: Vec<&str>) {}", "use an owned type"),
            ("", "async fn f() -> Result<&'static str> {}", "use an owned type"),
            ("", "async fn f() -> Result<Task<u8>> {}", "return the joined value"),
            ("", "async unsafe fn f() {}", "cannot be `unsafe`"),
            ("", "async fn f() -> impl Sized {}", "concrete type"),
            ("caps(network)", plain, "unknown capability; use: spawn"),
            ("cached", plain, "unknown setting"),
            ("cache, cache", plain, "set twice"),
            ("cache, grants(publish)", plain, "cannot publish"),
            ("memory = 64", plain, "like \"5 MiB\""),
            ("memory = \"5 GiB\"", plain, "no task gets over 4 GiB"),
            ("caps = \"read\"", plain, "like `caps(read, write)`"),
            ("cache = true", plain, "takes no value"),
            ("retries = \"2\"", plain, "like `retries = 2`"),
            ("labels(gpu)", plain, "like `labels(\"gpu\")`"),
            ("name = other", plain, "like `name = \"other\"`"),
            ("time = \"1 day\"", plain, "ms, s, m, h"),
        ] {
            let error = task(settings.parse().unwrap(), function.parse().unwrap()).unwrap_err();
            assert!(error.to_string().contains(advice), "{settings} {function}: {error}");
        }
    }
}
