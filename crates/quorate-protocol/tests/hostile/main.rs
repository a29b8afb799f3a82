//! What a liar, a stranger or another namespace's writer can make an honest party spend. The
//! simulator checks answers; these check bounds.

mod floods;
mod group;
mod namespaces;
mod repair;
