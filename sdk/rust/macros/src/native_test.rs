//! Turns an `async fn` into a test that runs as the first task of a job.

use proc_macro2::TokenStream;
use quote::quote;
use syn::{Error, ItemFn, Result};

pub(crate) fn expand(settings: TokenStream, function: TokenStream) -> Result<TokenStream> {
    if !settings.is_empty() {
        return Err(Error::new_spanned(settings, "a test has every capability, and no settings"));
    }
    let ItemFn { attrs, vis, sig, block } = syn::parse2(function)?;
    if sig.asyncness.is_none() || !sig.inputs.is_empty() {
        return Err(Error::new_spanned(sig, "a test is an `async fn` with no arguments"));
    }
    let name = &sig.ident;
    let output = &sig.output;
    Ok(quote! {
        #[::core::prelude::v1::test]
        #(#attrs)*
        #vis fn #name() #output {
            async fn kiln_test() #output #block
            ::kiln::testing::run(kiln_test())
        }
    })
}
