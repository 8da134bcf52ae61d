/** Sizes replies, and encodes them in bounded slices. */
package io.rejoindb.commands.reply;
